// Package roompb is the generated stored form of a room's log.
package roompb

//go:generate protoc --go_out=. --go_opt=paths=source_relative room.proto
