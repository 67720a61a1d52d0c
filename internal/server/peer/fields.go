package peer

import (
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

// binaryFields is a body of byte strings, each after its length. It is a quarter smaller than base64 in JSON, and needs no parsing.
// An empty field is read as nil.
type binaryFields [][]byte

func (f binaryFields) encode() (data []byte) {
	for _, field := range f {
		data = protowire.AppendBytes(data, field)
	}
	return data
}

// readBinaryFields reads up to maxRequestBytes. A longer body is malformed, or lacks fields.
func readBinaryFields(body io.Reader) (fields binaryFields, err error) {
	data, err := io.ReadAll(io.LimitReader(body, maxRequestBytes))
	for err == nil && len(data) > 0 {
		field, length := protowire.ConsumeBytes(data)
		if length < 0 {
			return nil, protowire.ParseError(length)
		} else if len(field) == 0 {
			field = nil
		}
		fields, data = append(fields, field), data[length:]
	}
	return fields, err
}
