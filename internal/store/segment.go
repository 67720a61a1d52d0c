package store

// Segment is an immutable part of a room's message history. Segments are stored apart from the log, so a claim does
// not read them. Whatever deletes the log deletes them too.
type Segment struct {
	// LastSequence orders and identifies the segments of a room. It is not 0.
	LastSequence uint64
	// Epoch is that of the commit that wrote the segment. The store sets it.
	Epoch int64
	Data  []byte
}

// SegmentRange selects the first Limit segments of Room whose LastSequence is above After.
type SegmentRange struct {
	Room  string
	After uint64
	Limit int
}
