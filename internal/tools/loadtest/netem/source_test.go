package netem

import "testing"

func TestUDPIsBlockedPerNetwork(t *testing.T) {
	link := newTestLink(t, Profile{IsUDPBlocked: true}, nil)
	for _, isUDPBlocked := range []bool{true, false, true} {
		for _, network := range []string{"tcp", "udp"} {
			client, server := connectPair(t, link, network)
			writeText(t, client, "request")
			writeText(t, server, "reply")
			if isUDPBlocked && network == "udp" {
				requireSilence(t, server)
				requireSilence(t, client)
			} else {
				requireText(t, server, "request")
				requireText(t, client, "reply")
			}
		}
		link.Detach(!isUDPBlocked)
		link.Attach()
	}
}
