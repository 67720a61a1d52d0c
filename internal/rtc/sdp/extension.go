package sdp

import (
	"slices"
	"strconv"
	"strings"

	pionsdp "github.com/pion/sdp/v3"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// The header extension ids that Chromium assigns.
const (
	AudioLevelID        uint8 = 1
	TransportSequenceID uint8 = 3
	OrientationID       uint8 = 13
)

const (
	// maxExtensionID is the highest id of the one-byte header format (RFC 8285, section 4.2).
	maxExtensionID = 14
	// maxAllocatedExtensionID leaves maxExtensionID to the Go SDK and the node, which use it without SDP.
	maxAllocatedExtensionID = maxExtensionID - 1
)

// extensionTypes lists the supported header extensions, in the order of listExtensionIDs.
var extensionTypes = [...]struct {
	uri string
	// defaultID is Chromium's. It refuses another id for an extension that it has offered, even after a rollback.
	defaultID uint8
	// isLabel is true for the extensions that identify a client's simulcast layers. A node never sends them.
	isLabel bool
}{
	{uri: pionsdp.TransportCCURI, defaultID: TransportSequenceID},
	{uri: pionsdp.AudioLevelURI, defaultID: AudioLevelID},
	{uri: "urn:3gpp:video-orientation", defaultID: OrientationID},
	{uri: "http://www.webrtc.org/experiments/rtp-hdrext/color-space", defaultID: 8},
	{uri: pionsdp.SDESMidURI, defaultID: 4, isLabel: true},
	{uri: pionsdp.SDESRTPStreamIDURI, defaultID: 10, isLabel: true},
	{uri: pionsdp.SDESRepairRTPStreamIDURI, defaultID: 11, isLabel: true},
}

func listExtensionIDs(e *table.Extensions) [len(extensionTypes)]*uint8 {
	return [...]*uint8{&e.TransportSequence, &e.AudioLevel, &e.Orientation, &e.ColorSpace, &e.MID, &e.RID, &e.RepairedRID}
}

// MergeExtensions returns base, and for each extension that base lacks the id in other, unless base uses that id.
// Within a BUNDLE group an extension has one id, and an id names one extension.
func MergeExtensions(base, other table.Extensions) table.Extensions {
	ids := listExtensionIDs(&base)
	for index, id := range listExtensionIDs(&other) {
		assignExtensionID(ids, index, *id)
	}
	return base
}

// CompleteExtensions gives each extension that base lacks its default id, or else the lowest free one.
func CompleteExtensions(base table.Extensions) table.Extensions {
	ids := listExtensionIDs(&base)
	for index, extension := range extensionTypes {
		assignExtensionID(ids, index, extension.defaultID)
	}
	for index := range ids {
		for id := uint8(1); *ids[index] == 0 && id <= maxAllocatedExtensionID; id++ {
			assignExtensionID(ids, index, id)
		}
	}
	return base
}

// assignExtensionID does nothing if the extension at index has an id, or if another one has this id.
func assignExtensionID(ids [len(extensionTypes)]*uint8, index int, id uint8) {
	if id != 0 && *ids[index] == 0 && !slices.ContainsFunc(ids[:], func(used *uint8) bool { return *used == id }) {
		*ids[index] = id
	}
}

// parseExtensions ignores an extension with an id above maxExtensionID or with an earlier one's id. It also ignores
// one that is restricted to a direction, except for a label that the author sends, as in Firefox's offers.
func parseExtensions(attributes attributeList) (extensions table.Extensions) {
	ids := listExtensionIDs(&extensions)
	for value := range attributes.findAll("extmap") {
		idText, value, _ := strings.Cut(value, " ")
		idText, direction, _ := strings.Cut(idText, "/")
		uri, _, _ := strings.Cut(value, " ")
		for index, extension := range extensionTypes {
			if extension.uri != uri || direction != "" && direction != "sendrecv" && (direction != "sendonly" || !extension.isLabel) {
				continue
			}
			if id, err := strconv.ParseUint(idText, 10, 8); err == nil && id <= maxExtensionID {
				assignExtensionID(ids, index, uint8(id))
			}
		}
	}
	return extensions
}

func (w *writer) writeExtensions(extensions table.Extensions, payloadType string) {
	for index, id := range listExtensionIDs(&extensions) {
		if *id != 0 {
			w.writeLine("a=extmap:", formatDecimal(*id), " ", extensionTypes[index].uri)
		}
	}
	if extensions.TransportSequence != 0 {
		w.writeLine("a=rtcp-fb:", payloadType, " transport-cc")
	}
}
