package store

// MaxRoomBatchSize keeps a transaction on the presence or the foreign records of rooms below etcd's limit of 128 operations.
const MaxRoomBatchSize = 50

// CellRecord is the one record that a store has about its cell. Data is opaque here. Revision is that of its last write, or 0 without one.
type CellRecord struct {
	Data     []byte
	Revision int64
}

// RoomLocation is what a store knows about the cell of one room, as of one revision.
type RoomLocation struct {
	Cell CellRecord
	// IsStored tells that this store has the room's owner record or its log.
	IsStored bool
	// ForeignCell is the cell that the room's foreign record names, or empty.
	ForeignCell string
}

// CreationGuard is the condition of a claim, in a cell, of a room without an owner record.
type CreationGuard struct {
	// CellRevision, unless it is 0, must be that of the CellRecord, and the room must have no foreign record.
	// With 0, the room must have a log.
	CellRevision int64
}
