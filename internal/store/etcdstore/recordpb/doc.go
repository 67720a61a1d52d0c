// Package recordpb holds the generated types of the values that etcdstore writes.
package recordpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative store_record.proto backlog_record.proto
