package node

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/internal/server/admin"
)

// maxMeasurementAge keeps the last measurement of a room whose media has stopped from passing for a current one.
const maxMeasurementAge = 3 * quality.SampleInterval

// readQuality answers from the replica's last effect, so it never waits for the room.
func (n *node) readQuality(roomName string) (result admin.OwnerQuality) {
	driver := n.findRoomDriver(roomName)
	if driver == nil {
		return result
	}
	measured := driver.quality.Load()
	if measured == nil {
		return result
	}
	result.Summaries = measured.Summaries.Encode()
	if time.Since(measured.MeasuredAt) < maxMeasurementAge {
		result.Current = make(map[room.SessionKey]quality.CurrentReport, len(measured.Current))
		for key, measurement := range measured.Current {
			result.Current[key] = measurement.Describe()
		}
	}
	return result
}
