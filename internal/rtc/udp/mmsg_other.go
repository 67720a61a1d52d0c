//go:build unix && !linux

package udp

// enableBatching keeps the plain reader and writer, because only Linux has batched I/O.
func (s *Socket) enableBatching() error { return nil }
