package udp

import "net"

type plainReader struct {
	conn      *net.UDPConn
	buffer    [MaxDatagramBytes]byte
	datagrams [1]Datagram
}

func (r *plainReader) readBatch() ([]Datagram, error) {
	byteCount, source, err := r.conn.ReadFromUDPAddrPort(r.buffer[:])
	if err != nil {
		return nil, err
	}
	r.datagrams[0] = Datagram{Source: unmapAddress(source), Data: r.buffer[:byteCount]}
	return r.datagrams[:], nil
}

type plainWriter struct {
	conn *net.UDPConn
}

func (w plainWriter) writeMessages(messages []message) (failedDatagramCount int) {
	for _, m := range messages {
		for _, datagram := range m.datagrams {
			if _, err := w.conn.WriteToUDPAddrPort(datagram, m.address); err != nil {
				failedDatagramCount++
			}
		}
	}
	return failedDatagramCount
}
