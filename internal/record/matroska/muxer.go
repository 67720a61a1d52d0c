// Package matroska encodes one track as a WebM or Matroska file. Every prefix of its output that has a frame is a
// playable file. It is pure.
package matroska

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
)

const (
	// timestampUnit is the TimestampScale that WebM recommends.
	timestampUnit = time.Millisecond
	// minCueInterval bounds the index of a file, which stays in memory until Finish.
	minCueInterval = 2 * time.Second
	// reservedHeaderBytes is the space for the duration and the position of the index, which Finish adds.
	reservedHeaderBytes = 64
	trackNumber         = 1
)

// Frame is one encoded picture, or one Opus packet.
type Frame struct {
	// Time counts from the start of the file, and must not decrease.
	Time       time.Duration
	IsKeyframe bool
	Data       []byte
}

// Muxer produces the bytes of one file.
type Muxer struct {
	format    Format
	startedAt time.Time
	// headerBytes is 0 before the first frame. byteCount is the size of the file.
	headerBytes, byteCount int
	cues                   []cue
}

type cue struct {
	time     time.Duration
	position int
}

// NewMuxer returns the muxer of a file whose time 0 is startedAt.
func NewMuxer(format Format, startedAt time.Time) *Muxer {
	return &Muxer{format: format, startedAt: startedAt}
}

// AppendFrames writes to output what must be appended to the file. Its clusters are complete.
func (m *Muxer) AppendFrames(output *bytes.Buffer, frames []Frame) error {
	if m.headerBytes == 0 && len(frames) > 0 {
		header, err := m.encodeHeader(0, nil)
		if err != nil {
			return err
		}
		m.headerBytes, m.byteCount = len(header), len(header)
		output.Write(header)
	}
	for len(frames) > 0 {
		frameCount := m.countClusterFrames(frames)
		if err := m.appendCluster(output, frames[:frameCount]); err != nil {
			return err
		}
		frames = frames[frameCount:]
	}
	return nil
}

// countClusterFrames ends a cluster before a keyframe of video, and before a block's 16-bit timestamp overflows.
func (m *Muxer) countClusterFrames(frames []Frame) int {
	for index, frame := range frames {
		if index > 0 && (frame.IsKeyframe && m.format.Codec.IsVideo() || frame.Time-frames[0].Time >= math.MaxInt16*timestampUnit) {
			return index
		}
	}
	return len(frames)
}

func (m *Muxer) appendCluster(output *bytes.Buffer, frames []Frame) error {
	first := frames[0]
	if first.IsKeyframe && (len(m.cues) == 0 || first.Time-m.cues[len(m.cues)-1].time >= minCueInterval) {
		m.cues = append(m.cues, cue{first.Time, m.byteCount})
	}
	cluster := webm.Cluster{Timecode: uint64(first.Time / timestampUnit), SimpleBlock: make([]ebml.Block, len(frames))}
	for index, frame := range frames {
		cluster.SimpleBlock[index] = ebml.Block{
			TrackNumber: trackNumber, Timecode: int16(frame.Time/timestampUnit - first.Time/timestampUnit),
			Keyframe: frame.IsKeyframe, Data: [][]byte{frame.Data},
		}
	}
	previousBytes := output.Len()
	err := ebml.Marshal(&struct{ Cluster webm.Cluster }{cluster}, output)
	m.byteCount += output.Len() - previousBytes
	return err
}

// Finish makes a file that has a frame seekable. index must be appended to it, and header then replaces its start.
func (m *Muxer) Finish(duration time.Duration) (index, header []byte, err error) {
	prefix, err := m.encodePrefix()
	if err != nil {
		return nil, nil, err
	}
	// A position counts from the end of prefix.
	var cues webm.Cues
	for _, point := range m.cues {
		position := webm.CueTrackPosition{CueTrack: trackNumber, CueClusterPosition: uint64(point.position - len(prefix))}
		cues.CuePoint = append(cues.CuePoint, webm.CuePoint{CueTime: uint64(point.time / timestampUnit), CueTrackPositions: []webm.CueTrackPosition{position}})
	}
	var output bytes.Buffer
	if err := ebml.Marshal(&struct{ Cues webm.Cues }{cues}, &output); err != nil {
		return nil, nil, err
	}
	seek := webm.Seek{SeekID: ebml.ElementCues.Bytes(), SeekPosition: uint64(m.byteCount - len(prefix))}
	header, err = m.encodeHeader(max(duration, timestampUnit), &webm.SeekHead{Seek: []webm.Seek{seek}})
	return output.Bytes(), header, err
}

// encodePrefix returns the bytes before the content of the segment. Its size stays unknown, as in a live stream.
func (m *Muxer) encodePrefix() ([]byte, error) {
	header := *webm.DefaultEBMLHeader
	header.DocType = containers[m.format.Codec].documentType
	var output bytes.Buffer
	err := ebml.Marshal(&struct {
		EBML    webm.EBMLHeader
		Segment struct{} `ebml:"Segment,size=unknown"`
	}{EBML: header}, &output)
	return output.Bytes(), err
}

// encodeHeader returns the bytes before the first cluster, whose number is the same in each call.
func (m *Muxer) encodeHeader(duration time.Duration, seekHead *webm.SeekHead) ([]byte, error) {
	prefix, err := m.encodePrefix()
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(prefix)
	content := struct {
		SeekHead *webm.SeekHead
		Info     webm.Info
		Tracks   struct{ TrackEntry trackEntry }
	}{SeekHead: seekHead, Info: webm.Info{
		TimecodeScale: uint64(timestampUnit), MuxingApp: "ebml-go", WritingApp: "rsfu",
		Duration: float64(duration / timestampUnit), DateUTC: m.startedAt,
	}}
	content.Tracks.TrackEntry = m.format.buildTrackEntry()
	if err := ebml.Marshal(&content, output); err != nil {
		return nil, err
	}
	const voidHeaderBytes = 2
	paddingBytes := reservedHeaderBytes
	if m.headerBytes > 0 {
		paddingBytes = m.headerBytes - output.Len() - voidHeaderBytes
	}
	if paddingBytes < 0 {
		return nil, fmt.Errorf("the final header exceeds its reserved space by %d bytes", -paddingBytes)
	}
	err = ebml.Marshal(&struct{ Void []byte }{make([]byte, paddingBytes)}, output)
	return output.Bytes(), err
}
