package forward

import (
	"runtime"
	"testing"
	"time"
)

// BenchmarkDelayBesideBusyGoroutines measures one packet's way through an engine whose process has a long run
// queue, as in a burst of signaling. Run it with -cpu 4 or more.
func BenchmarkDelayBesideBusyGoroutines(b *testing.B) {
	const goroutineCount, workDuration = 2000, 200 * time.Microsecond
	room := startRoom(b)
	publisher, _ := room.startTrack(microphone)
	for range goroutineCount {
		go func() {
			for ctx := b.Context(); ctx.Err() == nil; runtime.Gosched() {
				for start := time.Now(); time.Since(start) < workDuration; { //nolint:revive // The loop only uses CPU time.
				}
			}
		}()
	}
	for b.Loop() {
		before := room.engine.Stats().PacketsOut
		publisher.sendPacket(true)
		room.waitForStats("the packet is forwarded", func(s Stats) bool { return s.PacketsOut > before })
	}
}
