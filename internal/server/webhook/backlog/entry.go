package backlog

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/store"
)

// The keys of the backlog. All numbers are hexadecimal, and have a fixed width.
//
//	waiting/SHARD/HASH/INSTANCE/FIRST/LAST         webhooks that later ones of any instance of the room wait for
//	postponed/SHARD/TIME/HASH/INSTANCE/FIRST/LAST  webhooks that are repeated from TIME on
//	notices/TIME/RANDOM                            a webhooks.lost message
//
// A key names its range of numbers, so two writes of one key have the same webhooks, and neither loses any.
const (
	waitingPrefix   = "waiting/"
	postponedPrefix = "postponed/"
	noticePrefix    = "notices/"
)

// shardCount limits the keys in one range. etcd counts all of them for each read, and delays writes meanwhile.
const shardCount = 32

func formatShardPrefix(prefix string, shard uint32) string {
	return fmt.Sprintf("%s%02x/", prefix, shard)
}

// An entry is rewritten after each partial delivery, so it is kept small.
const (
	maxEntryWebhookCount = 500
	maxEntryBytes        = 256 << 10
)

// getPrefixEnd returns the first key after those with prefix, which ends with a slash.
func getPrefixEnd(prefix string) string {
	return strings.TrimSuffix(prefix, "/") + "0"
}

// Room identifies one instance of a room.
type Room struct {
	Name     string `json:"name"`
	Instance int64  `json:"instance"`
}

func (r Room) computeHash() uint32 {
	return crc32.ChecksumIEEE([]byte(r.Name))
}

// formatPath starts with the hash, so that the instances of one name are adjacent and in order.
func (r Room) formatPath() string {
	return fmt.Sprintf("%08x/%016x/", r.computeHash(), r.Instance)
}

// formatWaitingPrefix returns the prefix of the waiting entries of all instances with the name of r.
func (r Room) formatWaitingPrefix() string {
	return fmt.Sprintf("%s%08x/", formatShardPrefix(waitingPrefix, r.computeHash()%shardCount), r.computeHash())
}

// getRoomPrefix returns the formatWaitingPrefix of the room that has the waiting entry at key.
func getRoomPrefix(key string) string {
	return key[:min(len(key), len(Room{}.formatWaitingPrefix()))]
}

func formatRetryPrefix(shard uint32, retryTime time.Time) string {
	return fmt.Sprintf("%s%010x/", formatShardPrefix(postponedPrefix, shard), retryTime.Unix())
}

// entry has some webhooks of one room, in the order of their numbers.
type entry struct {
	room     Room
	webhooks []room.Webhook
}

// encode returns the values for e by their keys, which start with prefix. A large entry takes several.
func (e entry) encode(prefix string) map[string][]byte {
	values := map[string][]byte{}
	for webhooks := range slices.Chunk(e.webhooks, maxEntryWebhookCount) {
		header, _ := json.Marshal(e.room)
		data := compress(slices.Concat(header, []byte("\n"), room.EncodeWebhooks(webhooks)))
		if half := len(webhooks) / 2; len(data) > maxEntryBytes && half > 0 {
			maps.Copy(values, entry{e.room, webhooks[:half]}.encode(prefix))
			maps.Copy(values, entry{e.room, webhooks[half:]}.encode(prefix))
			continue
		}
		values[fmt.Sprintf("%s%010x/%010x", prefix, webhooks[0].Number, webhooks[len(webhooks)-1].Number)] = data
	}
	return values
}

func decodeEntry(data []byte) (e entry, err error) {
	if data, err = decompress(data); err != nil {
		return e, err
	}
	header, body, _ := bytes.Cut(data, []byte("\n"))
	if err = json.Unmarshal(header, &e.room); err == nil {
		e.webhooks, err = room.DecodeWebhooks(body)
	}
	if err != nil || len(e.webhooks) == 0 {
		return e, errors.Join(fmt.Errorf("%w: backlog entry has %d webhooks", store.ErrUnreadableRecord, len(e.webhooks)), err)
	}
	return e, nil
}

// getAge returns that of the newest webhook.
func (e entry) getAge() time.Duration {
	return time.Since(e.webhooks[len(e.webhooks)-1].Time)
}

func (e entry) describeLoss() webhook.Loss {
	loss := webhook.Loss{Room: e.room.Name, RoomInstance: e.room.Instance}
	for _, lost := range e.webhooks {
		if last := len(loss.Numbers) - 1; last >= 0 && loss.Numbers[last][1]+1 == lost.Number {
			loss.Numbers[last][1]++
		} else {
			loss.Numbers = append(loss.Numbers, [2]uint64{lost.Number, lost.Number})
		}
	}
	return loss
}

// describeUnreadableLoss returns what key tells of an entry, which is all but the room's name.
func describeUnreadableLoss(key string) webhook.Loss {
	segments := strings.Split(key, "/")
	parseSegment := func(offset int) uint64 {
		value, _ := strconv.ParseUint(segments[max(len(segments)-offset, 0)], 16, 63)
		return value
	}
	return webhook.Loss{RoomInstance: int64(parseSegment(3)), Numbers: [][2]uint64{{parseSegment(2), parseSegment(1)}}}
}

// compressors has *flate.Writer values, each of which takes about 1 MB.
var compressors = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, flate.DefaultCompression)
	return writer
}}

func compress(data []byte) []byte {
	var compressed bytes.Buffer
	writer := compressors.Get().(*flate.Writer)
	defer compressors.Put(writer)
	writer.Reset(&compressed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return compressed.Bytes()
}

func decompress(compressed []byte) ([]byte, error) {
	data, err := io.ReadAll(flate.NewReader(bytes.NewReader(compressed)))
	if err != nil {
		return nil, fmt.Errorf("%w: decompress a backlog entry: %w", store.ErrUnreadableRecord, err)
	}
	return data, nil
}
