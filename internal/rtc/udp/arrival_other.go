//go:build !unix

package udp

import (
	"errors"
	"net"
)

func newTimestampReader(*net.UDPConn) (ArrivalReader, error) { return nil, errors.ErrUnsupported }
