// Package room is the deterministic state machine of one room.
//
// A State adds what only the server knows to the roster.Roster that every participant sees. A BatchBuilder
// decides commands against a State and yields the Batch to commit. States are immutable values, so a
// batch that fails to commit leaves no trace.
package room
