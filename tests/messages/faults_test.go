package messages_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestAcknowledgedMessagesArriveOnceThroughCrashesAndAResume(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	ada, bob, eve := c.joinRoom("ada"), c.joinRoom("bob"), c.joinRoom("eve")
	var contents []protocol.MessageContent
	var calls []*client.Call
	// Each third message is private. No call is awaited, so every fault meets some in flight.
	sendMessages := func(count int) {
		for range count {
			content, sender := newChat(fmt.Sprintf("%-200d", len(calls))), []*participant{ada, bob}[len(calls)%2]
			if len(calls)%3 == 0 {
				content.To = []string{"ada", "bob"}
			}
			contents, calls = append(contents, content), append(calls, sender.Send(content))
			time.Sleep(time.Millisecond)
		}
	}

	sendMessages(100)
	eve.BlockSignaling(c.Nodes...)
	sendMessages(100)
	first := ada.findOwner(c)
	first.Kill()
	sendMessages(100)
	ada.WaitForCall(calls[len(calls)-1])
	require.NoError(t, first.Start(t.Context()))
	eve.UnblockSignaling(c.Nodes...)
	bob.BlockSignaling(c.Nodes...)
	sendMessages(100)
	ada.WaitForCall(calls[len(calls)-2])
	second := ada.findOwner(c)
	second.Pause()
	sendMessages(100)
	bob.UnblockSignaling(c.Nodes...)
	ada.WaitForCall(calls[len(calls)-2])
	second.Resume()
	sendMessages(102)

	var all []protocol.Message
	for index, call := range calls {
		sequence, err := call.Wait(waiter.NewContext(t))
		require.NoError(t, err)
		require.True(t, index < 2 || sequence > all[index-2].Sequence, "one sender's messages keep their order")
		all = append(all, protocol.Message{Sequence: sequence, From: []string{"ada", "bob"}[index%2], MessageContent: contents[index]})
	}
	slices.SortFunc(all, func(x, y protocol.Message) int { return int(x.Sequence) - int(y.Sequence) })
	exported := c.exportMessages()
	require.Len(t, exported, len(all))
	for index := range all {
		all[index].TimeUnixMs = exported[index].TimeUnixMs
	}
	require.Equal(t, all, exported)
	public := slices.DeleteFunc(slices.Clone(all), func(message protocol.Message) bool { return message.To != nil })
	for p, expected := range map[*participant][]protocol.Message{ada: all, bob: all, eve: public} {
		p.waitForSequence(expected[len(expected)-1].Sequence)
		require.Equal(t, expected, copyRecords(p, &p.messages))
		require.Equal(t, expected, p.readHistory(client.HistoryQuery{IncludesLive: true}))
		require.Empty(t, p.readHistory(client.HistoryQuery{}))
	}
	require.Subset(t, listData(public), copyRecords(eve, &eve.wire))
	require.Equal(t, public, c.joinRoom("late").readHistory(client.HistoryQuery{}))
}

func TestHistoryContinuesThroughACrashBetweenItsPages(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	var sent []string
	for senderIndex := range 3 {
		sender := c.joinRoom(fmt.Sprint("sender-", senderIndex))
		for range 12 {
			sent = append(sent, fmt.Sprint(len(sent), strings.Repeat("x", 16_000)))
			sender.WaitForCall(sender.Send(newChat(sent[len(sent)-1])))
		}
	}
	late := c.joinRoom("late")
	var read []string
	for message, err := range late.ReadHistory(waiter.NewContext(t), client.HistoryQuery{}) {
		require.NoError(t, err)
		if read = append(read, message.Data); len(read) == 1 {
			require.Less(t, len(copyRecords(late, &late.wire)), len(sent), "the history has several pages")
			late.findOwner(c).Kill()
		}
	}
	require.Equal(t, sent, read)
}

func TestNoMessageFollowsItsSendersBan(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	observer, flooder := c.joinRoom("observer"), c.joinRoom("flooder")
	go func() {
		for flooder.Err() == nil {
			flooder.Send(newChat("durable"))
			_ = flooder.SendLossy(newChat("lossy"))
			time.Sleep(time.Millisecond)
		}
	}()
	waiter.WaitUntil(t, "both kinds of messages arrive", func() bool {
		return len(copyRecords(observer, &observer.messages)) > 50 && len(copyRecords(observer, &observer.lossy)) > 0
	})
	require.NoError(t, c.callRoom(http.MethodPut, nil, "bans", "flooder"))
	flooder.WaitForEnd(protocol.CodeBanned)
	sequence, err := observer.sendAndWait(newChat("last"))
	require.NoError(t, err)
	observer.waitForSequence(sequence)

	events := copyRecords(observer, &observer.events)
	require.Equal(t, protocol.CodeBanned, events[len(events)-2].Reason)
	require.Equal(t, copyRecords(observer, &observer.messages), c.exportMessages())
	wire := copyRecords(observer, &observer.wire)
	require.Equal(t, "last", wire[len(wire)-1])
}

// The previous owner reaches neither the store nor its peers, and still has the sender and the receiver.
func TestOwnerThatIsCutOffRelaysNoLossyMessageAfterAConfirmedBan(t *testing.T) {
	gates := clustertest.NewGates(t)
	c := startCluster(t, localcluster.Config{Router: gates})
	tutor, sender, receiver := c.joinRoom("tutor"), c.joinRoom("sender"), c.joinRoom("receiver")
	sender.BlockSignaling(c.Nodes[1:]...)
	receiver.BlockSignaling(c.Nodes[1:]...)
	// A lossy message is dropped while either session resumes, as after a stall of the machine.
	waiter.WaitUntil(t, "a lossy message arrives", func() bool {
		require.NoError(t, sender.SendLossy(newChat("before")))
		return len(copyRecords(receiver, &receiver.wire)) > 0
	})

	gates.ToPeers.Block()
	gates.FromPeers.Block()
	gates.Store.Block()
	waiter.WaitUntil(t, "the room has moved", func() bool { return tutor.findOwner(c) != c.Nodes[0] })
	require.NoError(t, c.callRoom(http.MethodPut, nil, "bans", "sender"))
	for range 20 {
		require.NoError(t, sender.SendLossy(newChat("after")))
		time.Sleep(25 * time.Millisecond)
	}
	require.Equal(t, []string{"before"}, slices.Compact(copyRecords(receiver, &receiver.wire)))
}

func TestStoreOutageDelaysDurableMessagesButNotLossyOnes(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	ada, bob := c.joinRoom("ada"), c.joinRoom("bob")
	c.Members[0].Pause()
	time.Sleep(200 * time.Millisecond) // SIGSTOP is asynchronous.
	call := ada.Send(newChat("durable"))
	time.Sleep(2 * time.Second)
	waiter.WaitUntil(t, "a lossy message arrives", func() bool {
		require.NoError(t, ada.SendLossy(newChat("lossy", "bob")))
		return len(copyRecords(bob, &bob.lossy)) > 0
	})
	require.Empty(t, copyRecords(bob, &bob.messages))
	require.Empty(t, copyRecords(ada, &ada.lossy))

	c.Members[0].Resume()
	ada.WaitForCall(call)
	require.Equal(t, []string{"durable"}, listData(c.exportMessages()))
}

func TestNearlyFullStoreRefusesMessagesButNotJoinsOrBans(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, MemberArguments: []string{"--quota-mib=16"}})
	ada := c.joinRoom("ada")
	// Each message is stored in its room's log and in a segment, so this many take about 60% of the quota.
	const minAcceptedCount = 275
	acceptedCount := 0
	for ; ; acceptedCount++ {
		call := admin.Call{Method: http.MethodPost, Path: []string{"rooms", fmt.Sprint(acceptedCount % 32), "messages"}, Body: newChat(strings.Repeat("x", 16_370))}
		if _, err := admin.SendCall[any](t.Context(), c.api, call); err != nil {
			clustertest.RequireErrorCode(t, protocol.CodeStoreFull, err)
			break
		}
		if acceptedCount >= minAcceptedCount-75 {
			time.Sleep(80 * time.Millisecond) // The node reads the store's size every 5 s.
		}
	}
	require.GreaterOrEqual(t, acceptedCount, minAcceptedCount)
	_, err := ada.sendAndWait(newChat("hello"))
	clustertest.RequireErrorCode(t, protocol.CodeStoreFull, err)
	c.joinRoom("bob")
	require.NoError(t, c.callRoom(http.MethodPut, nil, "bans", "ada"))
}
