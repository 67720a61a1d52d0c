// Package testmedia has real encoded media for the recorder's tests and benchmark, and measures recordings of it. It runs ffmpeg.
//
// The signal is a pulse at the start of each Period: the picture is bright and a tone sounds. Otherwise it is dark and silent.
package testmedia

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4/pkg/media/ivfreader"
	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// The timing of the signal.
const (
	Period        = 2 * time.Second
	PulseDuration = 400 * time.Millisecond
	AudioInterval = 20 * time.Millisecond
	VideoInterval = 40 * time.Millisecond
)

// Audio has the Opus packets of one Period.
type Audio [][]byte

// Video has the frames of one Period.
type Video struct {
	VideoConfig
	Frames [][]byte
}

// VideoConfig describes a Video.
type VideoConfig struct {
	Codec  protocol.Codec
	Height int
	// KeyframeInterval is in frames, and divides those of a Period.
	KeyframeInterval int
	Kbps             int
}

func runFFmpeg(arguments string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.Command("ffmpeg", strings.Fields("-nostdin -loglevel error "+arguments)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg %s: %w: %s", arguments, err, &errorOutput)
	}
	return output, nil
}

// EncodeAudio returns 32 kbit/s of Opus.
func EncodeAudio() (audio Audio, _ error) {
	// The encoder delays the sound by 6.5 ms, as a microphone's does.
	output, err := runFFmpeg(fmt.Sprintf("-f lavfi -i aevalsrc='0.4*sin(2*PI*1000*t)*lt(t,%g)':s=48000:d=%g -c:a libopus -b:a 32k -vbr off -page_duration 1 -f ogg -",
		PulseDuration.Seconds(), Period.Seconds()))
	if err != nil {
		return nil, err
	}
	reader, _, err := oggreader.NewWith(bytes.NewReader(output))
	for err == nil && len(audio) < int(Period/AudioInterval) {
		var page []byte
		if page, _, err = reader.ParseNextPage(); err == nil && !bytes.HasPrefix(page, []byte("OpusTags")) {
			audio = append(audio, page)
		}
	}
	return audio, err
}

// EncodeVideo returns a noisy picture of 16:9, whose bitrate is about config.Kbps.
func EncodeVideo(config VideoConfig) (Video, error) {
	// The output of a real-time deadline would depend on the machine's load.
	encoder := "libvpx -deadline good -cpu-used 5 -threads 1 -lag-in-frames 0 -auto-alt-ref 0 -keyint_min %[1]d -g %[1]d"
	if config.Codec == protocol.CodecH264 {
		encoder = "libx264 -profile:v baseline -tune zerolatency -threads 1 -sc_threshold 0 -g %d"
	}
	// IVF takes no H.264, whose frames are divided by access unit delimiters instead.
	format := map[bool]string{false: "-f ivf", true: "-aud 1 -f h264"}[config.Codec == protocol.CodecH264]
	output, err := runFFmpeg(fmt.Sprintf("-f lavfi -i color=0x202020:s=%dx%d:r=%d:d=%g,drawbox=c=0xe0e0e0:t=fill:enable='lt(t,%g)',noise=c0s=8:c0f=t -b:v %dk -c:v %s %s -",
		config.Height*16/9, config.Height, time.Second/VideoInterval, Period.Seconds(), (PulseDuration - VideoInterval/2).Seconds(),
		config.Kbps, fmt.Sprintf(encoder, config.KeyframeInterval), format))
	if err != nil {
		return Video{}, err
	}
	video := Video{VideoConfig: config}
	if config.Codec == protocol.CodecH264 {
		for _, frame := range bytes.Split(output, []byte{0, 0, 0, 1, 9})[1:] {
			video.Frames = append(video.Frames, frame[1:])
		}
		return video, nil
	}
	reader, _, err := ivfreader.NewWith(bytes.NewReader(output))
	for err == nil {
		var frame []byte
		if frame, _, err = reader.ParseNextFrame(); err == nil {
			video.Frames = append(video.Frames, frame)
		}
	}
	if !errors.Is(err, io.EOF) {
		return Video{}, err
	}
	return video, nil
}

// GetPacket returns the packet that starts at index times AudioInterval. Its timestamps start at 0.
func (a Audio) GetPacket(index int) *rtp.Packet {
	return &rtp.Packet{Header: rtp.Header{Timestamp: uint32(index * 960)}, Payload: a[index%len(a)]}
}

// GetPackets returns those of the frame at index times VideoInterval. Their timestamps start at 0.
func (v Video) GetPackets(index int) (packets []*rtp.Packet) {
	var payloader rtp.Payloader = &codecs.VP8Payloader{}
	if v.Codec == protocol.CodecH264 {
		payloader = &codecs.H264Payloader{}
	}
	payloads := payloader.Payload(client.MaxPayloadBytes, v.Frames[index%len(v.Frames)])
	for payloadIndex, payload := range payloads {
		packets = append(packets, &rtp.Packet{Header: rtp.Header{Timestamp: uint32(index * 3600), Marker: payloadIndex == len(payloads)-1}, Payload: payload})
	}
	return packets
}

// SendSignal writes audio and the layers of a video in real time, until done is closed. A pulse starts at origin,
// which is not in the future.
func SendSignal(done <-chan struct{}, origin time.Time, microphone *client.LocalTrack, audio Audio, camera *client.LocalTrack, layers ...Video) {
	const framePacketCount = int(VideoInterval / AudioInterval)
	for index := int(time.Since(origin)/AudioInterval) + 1; ; index++ {
		select {
		case <-done:
			return
		case <-time.After(time.Until(origin.Add(time.Duration(index) * AudioInterval))):
		}
		// A muted track, and a layer that nobody needs, drop their packets.
		_ = microphone.WriteRTP(audio.GetPacket(index))
		for layer := 0; layer < len(layers) && index%framePacketCount == 0; layer++ {
			for _, packet := range layers[layer].GetPackets(index / framePacketCount) {
				_ = camera.WriteLayerRTP(layer, packet)
			}
		}
	}
}
