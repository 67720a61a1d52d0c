package main

import (
	"encoding/json"
	"fmt"
	"math"
	"time"
)

// The times of a run, from the start of its measured phase.
const (
	joinDuration   = 60 * time.Second
	generatorsAt   = -joinDuration - 20*time.Second
	firstFaultAt   = 15 * time.Second
	zoneLossAt     = 110 * time.Second
	zoneLossLength = 15 * time.Second
	endAt          = 145 * time.Second
	// checksEndAt is when a generator that has not finished its checks is stopped.
	checksEndAt = endAt + 90*time.Second
	// faultLength is how long a single node or member is away.
	faultLength = 8 * time.Second
)

// fault is an event of the scenario. nodeIndex does not apply to pause_store_member.
type fault struct {
	at        time.Duration
	action    string
	nodeIndex int
	length    time.Duration
}

// listFaults returns two crashes, three pauses, a new store leader, a restart, and then the loss of the second zone.
func listFaults(nodeCount int) []fault {
	// The indexes are those of 60 nodes.
	faults := []fault{
		{firstFaultAt, "kill_node", 0, faultLength},
		{30 * time.Second, "kill_node", 25, faultLength},
		{45 * time.Second, "pause_node", 45, faultLength},
		{60 * time.Second, "pause_node", 3, faultLength},
		{75 * time.Second, "pause_node", 28, faultLength},
		{75 * time.Second, "pause_store_member", 0, faultLength},
		{95 * time.Second, "restart_node", 48, faultLength},
	}
	for index := range faults {
		faults[index].nodeIndex = faults[index].nodeIndex * nodeCount / 60
	}
	for index := range nodeCount / zoneCount {
		faults = append(faults, fault{zoneLossAt, "pause_node", nodeCount/zoneCount + index, zoneLossLength})
	}
	return faults
}

type object = map[string]any

func (f fault) buildEvent() object {
	event := object{"at": f.at.String(), "action": f.action, "node": f.nodeIndex}
	switch f.action {
	case "kill_node":
		event["restart_after"] = f.length.String()
	case "pause_node":
		event["for"] = f.length.String()
	case "pause_store_member":
		delete(event, "node")
		event["for"], event["member"] = f.length.String(), "leader"
	}
	return event
}

var links = [...]struct {
	name    string
	network object
}{
	{"broadband", object{"rtt": "30ms", "jitter": "5ms", "loss": 0.001}},
	{"cellular", object{"rtt": "80ms", "jitter": "20ms", "loss": 0.01}},
	{"poor", object{"rtt": "150ms", "jitter": "40ms", "loss": 0.02}},
}

// roomTypes add up to 100 rooms and 750 people, who get 128,000 packets a second.
var roomTypes = []struct {
	size                    int
	countByLink             [len(links)]float64
	videoKbps, frameRate    int
	cameraShare, mutedShare float64
}{
	{2, [...]float64{16, 11, 4}, 1200, 30, 0.9, 0.1},
	{5, [...]float64{18, 13, 5}, 400, 25, 0.5, 0.5},
	{12, [...]float64{15, 10, 4}, 200, 15, 0.2, 0.85},
	{40, [...]float64{2, 1, 1}, 150, 15, 0.075, 0.95},
}

// workload is what the people of each node do.
type workload struct {
	RoomScale         float64 `default:"1" help:"Factor for each node's 100 rooms."`
	MessagesPerMinute float64 `default:"1" help:"Durable messages of each person."`
	FixedBitrate      bool    `help:"Make the cameras ignore the bitrate limit that a node announces. A browser follows it."`
	KeepChanges       bool    `help:"Do not undo the random changes. They open muted microphones, which adds half to the load until the zone is lost."`
}

// buildScenario returns the scenario file of the people who start on nodeIndex.
func (w workload) buildScenario(l layout, nodeIndex int) ([]byte, error) {
	var rooms, events []object
	for _, room := range roomTypes {
		for linkIndex, link := range links {
			count := int(math.Round(room.countByLink[linkIndex] * w.RoomScale))
			if count == 0 {
				continue
			}
			media := object{"video": object{"kbps": room.videoKbps, "fps": room.frameRate}}
			if !w.FixedBitrate {
				media["adaptive"] = true
			}
			group := object{
				"name": fmt.Sprintf("%s-%d", link.name, room.size), "count": count, "size": room.size, "node": nodeIndex,
				"join_over": joinDuration.String(), "network": link.network,
				"publish": object{"audio": 1, "video": room.cameraShare}, "muted_audio": room.mutedShare,
				"changes_per_minute": 1, "change_skew": 0.5, "messages": object{"durable_per_minute": w.MessagesPerMinute},
				"media": media,
			}
			if !w.KeepChanges {
				group["undo_changes_after"] = "3s"
			}
			rooms = append(rooms, group)
		}
	}
	for _, f := range listFaults(len(l.Nodes)) {
		events = append(events, f.buildEvent())
	}
	return json.MarshalIndent(object{
		"name": "peak", "seed": 5000, "duration": endAt.String(), "rooms": rooms, "events": events,
		"cluster": object{"nodes": len(l.Nodes), "store_members": len(l.Stores)},
	}, "", " ")
}
