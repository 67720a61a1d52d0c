package forward

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoomsOfUnknownSizeSpreadOverUnevenWorkers(t *testing.T) {
	engine := &Engine{workers: []*worker{{load: 0}, {load: 200}, {load: 300}, {load: 2500}}}
	selected := map[*worker]bool{}
	for range 3 {
		selected[engine.OpenRoom(0).worker] = true
	}
	require.Len(t, selected, 3)
	require.NotContains(t, selected, engine.workers[3])
}
