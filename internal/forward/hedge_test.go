package forward

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	audioInterval = 20 * time.Millisecond
	// These are the indexes of a standbyRoom's participants. Only the last one does not use packet ids.
	speakerIndex, listenerIndex, secondListenerIndex, releasedListenerIndex = 0, 1, 2, 3
)

// standbyRoom is a replica that is not active, and has a round-trip time of 0 to its clients.
type standbyRoom struct {
	*steppedRoom
	activation       table.Activation
	stream           table.Stream
	isSpeakerBrowser bool
	// skippedTicks is the duration of the speaker's silences.
	skippedTicks uint32
	// number is that of the next packet.
	number int
	// numbers and datagrams have what each participant has received. datagrams is keyed by the sequence number.
	numbers   [4][]int
	datagrams [4]map[uint16][]byte
}

// newStandbyRoom has received the copies 0 to 49.
func newStandbyRoom(t *testing.T) *standbyRoom {
	r := &standbyRoom{steppedRoom: newSteppedRoom(t, 4), stream: createStream(microphone, 100)}
	r.stream.Extensions.TransportSequence = transportSequenceID
	for index, client := range r.participants {
		r.entries[index] = table.Transport{ID: uint64(index), Downlinks: []table.Stream{r.stream}}
		r.datagrams[index], client.session.UsesPacketIDs = map[uint16][]byte{}, true
	}
	r.entries[speakerIndex] = table.Transport{Uplinks: []table.Uplink{{Stream: r.stream}}}
	r.participants[speakerIndex].sender = r.participants[speakerIndex].session.OpenSender(r.stream)
	r.installKeys()
	for key, p := range r.router.peers {
		p.session.UsesPacketIDs, p.session.RoundTripTime = key.transportID != releasedListenerIndex, 0
		p.path.ReceiveMedia(r.now, p.address, nil)
	}
	r.runBatch()
	r.sendCopies(50)
	return r
}

func (r *standbyRoom) sendToNode(participantIndex int, data []byte) {
	source := clientAddress{Route: udp.Route{AddrPort: r.participants[participantIndex].socket.LocalAddress()}}
	r.engine.routeDatagram(newDatagram(r.now, source, data), func(*Room) {})
}

// queuePacket takes the number as the packet's index, and as its payload.
func (r *standbyRoom) queuePacket(number int, isCopy bool) {
	speaker := r.participants[speakerIndex]
	packet := rtpstream.Packet{
		Index: uint64(number), Timestamp: 960*uint32(number) + r.skippedTicks, ID: rtpstream.NewPacketID(uint64(number)), Payload: binary.BigEndian.AppendUint32(nil, uint32(number)),
	}
	if isCopy {
		packet.ID = packet.ID.ToCopy()
	}
	if data := speaker.session.EncryptRTP(r.now, speaker.buffers[0][:0], speaker.sender, packet); data != nil {
		r.sendToNode(speakerIndex, data)
	}
}

func (r *standbyRoom) sendPackets(count int, isCopy bool) {
	for range count {
		r.now = r.now.Add(audioInterval)
		r.queuePacket(r.number, isCopy)
		r.number++
		r.runBatch()
	}
}

func (r *standbyRoom) sendCopies(count int)    { r.sendPackets(count, true) }
func (r *standbyRoom) sendOriginals(count int) { r.sendPackets(count, false) }

func (r *standbyRoom) sendRTCP(participantIndex int, packet rtcp.Packet) {
	writer := datagramSink(func(data []byte) { r.sendToNode(participantIndex, data) })
	require.NoError(r.t, r.participants[participantIndex].session.SendRTCP([]rtcp.Packet{packet}, writer))
	r.runBatch()
}

func (r *standbyRoom) reportSilence(participantIndex int, silence time.Duration) {
	r.sendRTCP(participantIndex, r.participants[participantIndex].session.BuildSilenceReport(silence))
}

// requestAllPackets asks for every sequence number that the participant may have been sent.
func (r *standbyRoom) requestAllPackets(participantIndex int) {
	var sequenceNumbers []uint16
	for number := max(r.number-100, 0); number < r.number; number++ {
		sequenceNumbers = append(sequenceNumbers, uint16(number), uint16(len(r.datagrams[participantIndex])+number-r.number))
	}
	r.sendRTCP(participantIndex, &rtcp.TransportLayerNack{MediaSSRC: r.stream.SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers)})
}

// requestLostStart asks for the sequence numbers below the lowest that the participant has received.
func (r *standbyRoom) requestLostStart(participantIndex int) {
	var sequenceNumbers []uint16
	for sequenceNumber := range slices.Min(slices.Collect(maps.Keys(r.datagrams[participantIndex]))) {
		sequenceNumbers = append(sequenceNumbers, sequenceNumber)
	}
	r.sendRTCP(participantIndex, &rtcp.TransportLayerNack{MediaSSRC: r.stream.SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers)})
}

func (r *standbyRoom) reportOwnerSilence(silence time.Duration) {
	r.runBatch(func() { r.router.hedgeAudio(silence) })
}

func (r *standbyRoom) setMuted(isMuted bool) {
	r.entries[speakerIndex].Uplinks = []table.Uplink{{Stream: r.stream, Muted: isMuted}}
	r.runBatch()
}

// runBatch applies the current table, and requires that one sequence number has one datagram.
func (r *standbyRoom) runBatch(tasks ...func()) {
	for _, p := range r.router.peers {
		p.applyPathUpdate(p.address, transport.PathUpdate[clientAddress]{Accepted: true})
	}
	batch := r.takeBatch()
	batch.table, batch.tasks = &table.Table{Transports: r.entries, Activation: r.activation}, tasks
	for index := range batch.datagrams {
		batch.datagrams[index].socketEmptyAt = time.Now()
	}
	r.router.processBatch(r.worker, r.now, batch)
	batch.reset()
	for index, client := range r.participants {
		r.readDatagrams(client, func(data []byte) { r.receiveDatagram(index, data) })
	}
}

func (r *standbyRoom) receiveDatagram(participantIndex int, data []byte) {
	if transport.Classify(data) != transport.SRTP {
		return
	}
	sequenceNumber := binary.BigEndian.Uint16(data[2:])
	if previous, found := r.datagrams[participantIndex][sequenceNumber]; found {
		require.Equal(r.t, previous, data, "two datagrams have the sequence number %d", sequenceNumber)
		return
	}
	r.datagrams[participantIndex][sequenceNumber] = bytes.Clone(data)
	plaintext, err := createStandardContext(r.t).DecryptRTP(nil, data, nil)
	require.NoError(r.t, err)
	var packet rtp.Packet
	require.NoError(r.t, packet.Unmarshal(plaintext))
	number, id := binary.BigEndian.Uint32(packet.Payload), transport.ReadPacketID(&packet)
	require.Equal(r.t, participantIndex != releasedListenerIndex && !r.isSpeakerBrowser, id.IsValid())
	require.True(r.t, !id.IsValid() || id.GetNumber() == number, "packet %d has the id %x", number, id)
	require.Equal(r.t, 960*number+r.skippedTicks, packet.Timestamp)
	r.numbers[participantIndex] = append(r.numbers[participantIndex], int(number))
}

// listNumbers takes pairs of a first and a last number.
func listNumbers(bounds ...int) (numbers []int) {
	for ; len(bounds) > 0; bounds = bounds[2:] {
		for number := bounds[0]; number <= bounds[1]; number++ {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestResentAudioThatWasHedgedIsSentOnlyOnRequest(t *testing.T) {
	r := newStandbyRoom(t)
	r.sendOriginals(1)
	r.runBatch(func() {
		for _, p := range r.router.peers {
			for _, u := range p.uplinks {
				u.isResending, u.outage = true, &outage{copies: &uplink{newestCopyID: rtpstream.NewPacketID(53).ToCopy()}}
			}
		}
	})
	r.sendOriginals(5)
	require.Equal(t, listNumbers(50, 55), r.numbers[releasedListenerIndex])
	require.Equal(t, listNumbers(50, 50, 54, 55), r.numbers[listenerIndex])
	r.requestAllPackets(listenerIndex)
	require.ElementsMatch(t, listNumbers(50, 55), r.numbers[listenerIndex])
}

func TestStandbyForwardsCopiesOnlyWhileTheOwnerIsLate(t *testing.T) {
	r := newStandbyRoom(t)
	require.Empty(t, r.numbers[listenerIndex])
	r.reportOwnerSilence(40 * time.Millisecond)
	require.Equal(t, listNumbers(46, 49), r.numbers[listenerIndex], "the silence and the urgent margin are 80 ms")
	r.requestLostStart(listenerIndex)
	r.requestLostStart(secondListenerIndex)
	require.Equal(t, listNumbers(46, 49, 43, 45), r.numbers[listenerIndex], "the silence and the margin are 140 ms")
	r.sendCopies(3)
	r.reportOwnerSilence(0)
	r.sendCopies(47)
	r.reportOwnerSilence(40 * time.Millisecond)
	r.sendCopies(50)

	lastNumber := 99 + int(hedge.WindowDuration/audioInterval)
	require.Equal(t, listNumbers(46, 49, 43, 45, 50, 52, 93, lastNumber), r.numbers[listenerIndex])
	require.Contains(t, r.datagrams[listenerIndex], uint16(len(r.numbers[listenerIndex])-1), "the sequence numbers have no gap")
	require.Empty(t, r.numbers[releasedListenerIndex])
	require.EqualValues(t, 2*len(r.numbers[listenerIndex]), r.engine.Stats().HedgedPackets+r.engine.Stats().Retransmissions)
}

func TestSilenceReportHedgesOnlyItsSender(t *testing.T) {
	r := newStandbyRoom(t)
	r.reportSilence(listenerIndex, 100*time.Millisecond)
	r.reportSilence(releasedListenerIndex, 100*time.Millisecond)
	for range 6 {
		r.sendCopies(5)
		r.reportSilence(listenerIndex, 200*time.Millisecond)
	}
	require.Equal(t, listNumbers(40, 79), r.numbers[listenerIndex])
	require.Empty(t, r.numbers[secondListenerIndex])
	require.Empty(t, r.numbers[releasedListenerIndex])
}

func TestSilenceOfThePublisherTakesNoBudget(t *testing.T) {
	r := newStandbyRoom(t)
	for range 20 {
		r.now, r.skippedTicks = r.now.Add(380*time.Millisecond), r.skippedTicks+380*48
		r.sendCopies(1)
		r.reportSilence(listenerIndex, 400*time.Millisecond)
	}
	require.Empty(t, r.numbers[listenerIndex])
	r.sendCopies(20)
	r.reportSilence(listenerIndex, 100*time.Millisecond)
	require.Equal(t, listNumbers(80, 89), r.numbers[listenerIndex])
}

func TestActivationReplaysTheCopiesAndContinuesWithTheOriginals(t *testing.T) {
	for name, test := range map[string]struct {
		activation  table.Activation
		firstNumber int
	}{
		"failure":      {table.Activation{Epoch: 1, Number: 1}, 0},
		"planned move": {table.Activation{Epoch: 2}, 45},
	} {
		t.Run(name, func(t *testing.T) {
			r := newStandbyRoom(t)
			r.activation = test.activation
			r.runBatch()
			r.sendCopies(10)
			r.sendOriginals(10)
			r.requestAllPackets(releasedListenerIndex)
			require.Equal(t, listNumbers(test.firstNumber, 69), r.numbers[listenerIndex])
			require.Equal(t, listNumbers(60, 69), r.numbers[releasedListenerIndex])
		})
	}
}

func TestActivationAfterAKnownSilenceReplaysOnlyThat(t *testing.T) {
	r := newStandbyRoom(t)
	r.activation = table.Activation{Epoch: 1, Number: 1}
	r.reportOwnerSilence(40 * time.Millisecond)
	r.sendOriginals(5)
	r.requestLostStart(listenerIndex)
	require.Equal(t, listNumbers(46, 54, 43, 45), r.numbers[listenerIndex])
}

func TestOfferedCopiesAreWithdrawnByAMute(t *testing.T) {
	r := newStandbyRoom(t)
	r.reportOwnerSilence(40 * time.Millisecond)
	r.setMuted(true)
	r.setMuted(false)
	r.sendCopies(1)
	r.requestLostStart(listenerIndex)
	require.Equal(t, listNumbers(46, 50), r.numbers[listenerIndex])
}

func TestNewestCopyIsSentAlthoughItIsOld(t *testing.T) {
	r := newStandbyRoom(t)
	r.now = r.now.Add(90 * time.Millisecond)
	r.reportOwnerSilence(40 * time.Millisecond)
	r.requestLostStart(listenerIndex)
	require.Equal(t, []int{49, 47, 48}, r.numbers[listenerIndex])
}

// newBrowserStandbyRoom has a speaker and a releasedListenerIndex that are browsers with hedged audio.
func newBrowserStandbyRoom(t *testing.T) *standbyRoom {
	r := newStandbyRoom(t)
	r.entries[speakerIndex].UsesAudioCopies, r.entries[releasedListenerIndex].UsesAudioCopies = true, true
	r.router.peers[peerKey{transportID: speakerIndex}].session.UsesPacketIDs, r.isSpeakerBrowser = false, true
	r.sendOriginals(50)
	return r
}

func TestBrowsersAudioIsACopyUntilTheActivation(t *testing.T) {
	r := newBrowserStandbyRoom(t)
	r.reportOwnerSilence(40 * time.Millisecond)
	r.reportSilence(listenerIndex, 100*time.Millisecond)
	r.sendOriginals(10)
	r.activation = table.Activation{Epoch: 1, Number: 1}
	r.sendOriginals(30)
	r.requestAllPackets(listenerIndex)
	require.Equal(t, listNumbers(98, 139), r.numbers[releasedListenerIndex], "a browser gets the silence without a margin")
	require.Equal(t, listNumbers(110, 139), r.numbers[listenerIndex], "the Go SDK could not merge these copies")
}

func TestBrowserIsHedgedOnlyInTheFirstOfRecurringStalls(t *testing.T) {
	r := newBrowserStandbyRoom(t)
	for _, quietCount := range []int{50, 1400, 1600, 0} {
		r.reportOwnerSilence(40 * time.Millisecond)
		r.reportOwnerSilence(0)
		r.sendOriginals(quietCount)
	}
	require.Equal(t, listNumbers(98, 99, 3148, 3149), r.numbers[releasedListenerIndex])
}

func TestReplayOmitsWhatWasForbiddenWhenItArrived(t *testing.T) {
	for name, interrupt := range map[string]func(r *standbyRoom){
		"mute": func(r *standbyRoom) {
			r.setMuted(true)
			r.sendCopies(3)
			r.setMuted(false)
		},
		"subscription": func(r *standbyRoom) {
			r.entries[listenerIndex].Downlinks = nil
			r.sendCopies(3)
			r.entries[listenerIndex].Downlinks = []table.Stream{r.stream}
			r.runBatch()
		},
		"permit": func(r *standbyRoom) {
			r.engine.PermitForwardingUntil(time.Now())
			r.sendCopies(3)
			r.engine.PermitForwardingUntil(time.Now().Add(time.Hour))
			r.runBatch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newStandbyRoom(t)
			interrupt(r)
			r.sendCopies(2)
			r.reportOwnerSilence(time.Second)
			r.requestAllPackets(listenerIndex)
			require.Equal(t, listNumbers(53, 54), r.numbers[listenerIndex])
		})
	}
}

func TestNothingIsReplayedWhileItIsForbidden(t *testing.T) {
	for name, forbid := range map[string]func(r *standbyRoom){
		"mute":    func(r *standbyRoom) { r.setMuted(true) },
		"removal": func(r *standbyRoom) { r.entries = r.entries[1:] },
		"permit":  func(r *standbyRoom) { r.LimitForwarding(time.Now()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newStandbyRoom(t)
			forbid(r)
			r.reportOwnerSilence(time.Second)
			r.reportSilence(listenerIndex, time.Second)
			r.activation = table.Activation{Epoch: 1, Number: 1}
			r.sendCopies(5)
			require.Empty(t, r.numbers[listenerIndex])
		})
	}
}

// Besides the assertions here, runBatch checks every nonce.
func TestRandomHedgingReusesNoNonceAndBypassesNoMute(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newStandbyRoom(t), rand.New(rand.NewPCG(seed, 0))
		isOriginal, isMuted, delayed, sendsOriginals := map[int]bool{}, map[int]bool{}, []int{}, false
		for range 300 {
			switch random.IntN(30) {
			case 0:
				r.reportOwnerSilence(time.Duration(random.IntN(3)) * 40 * time.Millisecond)
			case 1:
				r.reportSilence(1+random.IntN(3), 100*time.Millisecond)
			case 2:
				r.activation = table.Activation{Epoch: random.Int64N(2)}
			case 3:
				sendsOriginals = !sendsOriginals
			case 4:
				r.setMuted(random.IntN(3) == 0)
			case 5, 6:
				r.requestAllPackets(1 + random.IntN(3))
			case 7, 8:
				isOriginal[r.number], delayed = sendsOriginals, append(delayed, r.number)
				r.number++
			case 9:
				for _, number := range delayed {
					isMuted[number] = r.entries[speakerIndex].Uplinks[0].Muted
					r.queuePacket(number, !isOriginal[number])
				}
				delayed = nil
				r.runBatch()
			default:
				isOriginal[r.number], isMuted[r.number] = sendsOriginals, r.entries[speakerIndex].Uplinks[0].Muted
				r.sendPackets(1, !sendsOriginals)
			}
		}
		require.NotEmpty(t, r.numbers[listenerIndex], "seed %d", seed)
		for index, numbers := range r.numbers {
			for _, number := range numbers {
				require.False(t, isMuted[number], "seed %d: packet %d was muted", seed, number)
				require.True(t, isOriginal[number] || index != releasedListenerIndex, "seed %d: packet %d is a copy", seed, number)
			}
		}
	}
}
