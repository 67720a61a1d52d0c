package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedInputIsBoundedAcrossRooms(t *testing.T) {
	quiet := newSteppedRoom(t, 0)
	incoming := datagram{arrivedAt: time.Now(), data: make([]byte, 1200)}
	fillRooms := func() (rooms []*Room, queuedBytes int) {
		for range 100 {
			room := quiet.engine.OpenRoom()
			for rooms = append(rooms, room); room.queueDatagram(incoming); {
				queuedBytes += len(incoming.data)
			}
		}
		return rooms, queuedBytes
	}
	rooms, queuedBytes := fillRooms()
	require.Less(t, queuedBytes, maxCountedInputBytes+len(rooms)*uncountedInputBytes)
	for range 20 {
		require.True(t, quiet.queueDatagram(incoming), "a room with little input loses nothing")
	}

	for _, room := range rooms {
		room.run(quiet.worker)
	}
	_, requeuedBytes := fillRooms()
	require.Equal(t, queuedBytes, requeuedBytes)
}
