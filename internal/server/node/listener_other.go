//go:build !linux

package node

import "net"

func closeFirstOnCrash(*net.TCPListener) (release func(), err error) {
	return func() {}, nil
}
