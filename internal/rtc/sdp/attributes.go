package sdp

import (
	"iter"
)

// attributeList is the "a=" lines of a session or a section, in order.
type attributeList []attribute

type attribute struct{ key, value string }

func (l attributeList) findAll(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, attribute := range l {
			if attribute.key == key && !yield(attribute.value) {
				return
			}
		}
	}
}

func (l attributeList) find(key string) (value string, found bool) {
	for value := range l.findAll(key) {
		return value, true
	}
	return "", false
}

func (l attributeList) contains(key string) bool {
	_, found := l.find(key)
	return found
}

// findDirection returns the name of the direction attribute, or fallback if there is none.
func (l attributeList) findDirection(fallback string) string {
	for _, attribute := range l {
		switch attribute.key {
		case "sendrecv", "sendonly", "recvonly", "inactive":
			return attribute.key
		}
	}
	return fallback
}
