// Package checksum defines the checksum with which a stored record starts. Nodes verify it at each read, and store
// members when they compare their databases.
package checksum

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
)

// The checksum is encoded as the fixed32 protobuf field 15, in FieldSize bytes.
const (
	fieldTag  = 15<<3 | byte(protowire.Fixed32Type)
	FieldSize = 5
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// EncodeField covers key too, so that damage cannot move a record to another room or index.
func EncodeField(key, fields []byte) []byte {
	sum := crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, fields)
	return binary.LittleEndian.AppendUint32([]byte{fieldTag}, sum)
}

// IsDamaged reports whether value is a record that fails its checksum. A value is no such record if it starts
// with neither the tag nor the sum of the field.
func IsDamaged(key, value []byte) bool {
	if len(value) < FieldSize {
		return false
	}
	hasSum := bytes.Equal(value[1:FieldSize], EncodeField(key, value[FieldSize:])[1:])
	return hasSum != (value[0] == fieldTag)
}
