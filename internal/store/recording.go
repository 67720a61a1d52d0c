package store

// PendingRecording is a room's entry in the index of the rooms that wait for a recorder. The room's own commits write
// it, so that a recorder finds its work without reading any log. Whatever deletes the log deletes it too.
type PendingRecording struct {
	Room string
	// Data is Commit.PendingRecording.
	Data []byte
}
