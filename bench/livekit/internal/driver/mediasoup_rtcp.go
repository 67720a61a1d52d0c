package driver

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// feedbackInterval is that of rsfu's SDK. Every feedbacksPerReport of them, reports and a consent check are sent.
	feedbackInterval      = 100 * time.Millisecond
	feedbacksPerReport    = 10
	maxReportsPerPacket   = 31
	ntpEpochOffsetSeconds = 2208988800
)

// receivedStream has what a reception report needs. The report always claims zero loss and jitter.
type receivedStream struct {
	// highestSequenceNumber includes the rollover count.
	highestSequenceNumber, lastSenderReport uint32
	senderReportArrival                     history.Time
}

func (c *mediasoupClient) recordSequenceNumber(packet *rtp.Packet) {
	stream := c.streams[packet.SSRC]
	if stream == nil {
		stream = &receivedStream{highestSequenceNumber: uint32(packet.SequenceNumber)}
		c.streams[packet.SSRC] = stream
	}
	stream.highestSequenceNumber += uint32(max(int16(packet.SequenceNumber-uint16(stream.highestSequenceNumber)), 0))
}

func (c *mediasoupClient) handleRTCP(datagram []byte, arrival history.Time) {
	plaintext, err := c.decryptor.DecryptRTCP(nil, datagram, nil)
	if err != nil {
		return
	}
	packets, _ := rtcp.Unmarshal(plaintext)
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.SenderReport:
			if stream := c.streams[packet.SSRC]; stream != nil {
				stream.lastSenderReport, stream.senderReportArrival = uint32(packet.NTPTime>>16), arrival
			}
		case *rtcp.PictureLossIndication:
			for _, track := range c.Tracks {
				if track.SSRC == packet.MediaSSRC {
					track.source.RequestKeyframe()
				}
			}
		}
	}
}

// sendControlPackets sends feedback, reports and consent checks, at a random phase, until the process exits.
func (c *mediasoupClient) sendControlPackets() {
	time.Sleep(rand.N(feedbackInterval))
	feedbackCount := rand.N(feedbacksPerReport)
	for range time.Tick(feedbackInterval) {
		var packets []rtcp.Packet
		if feedbackCount++; feedbackCount%feedbacksPerReport == 0 {
			packets = append(c.buildSenderReports(readClock()), c.buildReceiverReports(readClock())...)
			c.sendBindingRequest()
		}
		c.receiveMutex.Lock()
		packets = append(packets, c.feedbackRecorder.BuildFeedbackPacket()...)
		c.receiveMutex.Unlock()
		if plaintext, err := rtcp.Marshal(packets); err == nil && len(packets) > 0 {
			c.sendRTCP(plaintext)
		}
	}
}

func (c *mediasoupClient) sendRTCP(plaintext []byte) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if datagram, err := c.encryptor.EncryptRTCP(c.ciphertext[:0], plaintext, nil); err == nil {
		_, _ = c.socket.Write(datagram)
	}
}

func (c *mediasoupClient) buildSenderReports(now history.Time) (packets []rtcp.Packet) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	wallTime := processStart.Add(now)
	for _, track := range c.Tracks {
		if track.packetCount > 0 {
			packets = append(packets, &rtcp.SenderReport{
				SSRC: track.SSRC, PacketCount: track.packetCount, OctetCount: track.octetCount,
				RTPTime: uint32(now.Microseconds() * int64(codecs[track.Kind].ClockRate) / 1e6),
				NTPTime: uint64(wallTime.Unix()+ntpEpochOffsetSeconds)<<32 | uint64(wallTime.Nanosecond())<<32/1e9,
			})
		}
	}
	return packets
}

func (c *mediasoupClient) buildReceiverReports(now history.Time) (packets []rtcp.Packet) {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	var reports []rtcp.ReceptionReport
	for ssrc, stream := range c.streams {
		report := rtcp.ReceptionReport{SSRC: ssrc, LastSequenceNumber: stream.highestSequenceNumber, LastSenderReport: stream.lastSenderReport}
		if stream.lastSenderReport != 0 {
			report.Delay = uint32((now - stream.senderReportArrival).Seconds() * 65536)
		}
		reports = append(reports, report)
	}
	for chunk := range slices.Chunk(reports, maxReportsPerPacket) {
		packets = append(packets, &rtcp.ReceiverReport{SSRC: firstSSRC, Reports: chunk})
	}
	return packets
}
