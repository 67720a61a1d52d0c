package codec

// FrameNumbers are the counters in a payload by which a receiver finds a frame's references, or a difference between
// two of them. They wrap around. A forwarder that omits frames must close the gaps in them.
type FrameNumbers struct {
	// PictureID counts all frames, and TL0Index those of temporal layer 0.
	PictureID uint16
	TL0Index  uint8
}

// AddShift returns the numbers of the frame after shift.
func (i Info) AddShift(shift FrameNumbers) FrameNumbers {
	return FrameNumbers{i.Numbers.PictureID + shift.PictureID, i.Numbers.TL0Index + shift.TL0Index}
}

// ComputeShiftAfter returns the shift with which the keyframe of i follows a frame that had the numbers in last. It is
// zero if i has no numbers.
func (i Info) ComputeShiftAfter(last FrameNumbers) FrameNumbers {
	if !i.HasNumbers {
		return FrameNumbers{}
	}
	return FrameNumbers{last.PictureID + 1 - i.Numbers.PictureID, last.TL0Index + 1 - i.Numbers.TL0Index}
}
