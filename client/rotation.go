package client

import "github.com/wovenleaf/rsfu/internal/rtc/sdp"

// GetRotation returns the clockwise angle by which a player must turn the video frame that p ends: 0, 90, 180 or 270
// degrees. Only a frame's last packet, which has the marker bit, carries it. It is 0 for all others.
func (p Packet) GetRotation() int {
	const quarterTurnMask, quarterTurnDegrees = 0x03, 90
	if value := p.RTP.GetExtension(sdp.OrientationID); len(value) == 1 {
		return quarterTurnDegrees * int(value[0]&quarterTurnMask)
	}
	return 0
}
