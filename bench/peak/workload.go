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
	firstFaultAt   = 15 * time.Second
	zoneLossAt     = 110 * time.Second
	zoneLossLength = 15 * time.Second
	endAt          = 145 * time.Second
	// A generator that has not finished its checks checksDuration after the measured phase is stopped.
	checksDuration = 90 * time.Second
	// faultLength is how long a single node or member is away.
	faultLength = 8 * time.Second
)

// timeline has the times in which the kinds of run differ.
type timeline struct {
	generatorsAt, endAt, serversEndAt time.Duration
	usageInterval                     time.Duration
	// phaseStarts delimits the phases of the summary. The first phase is steady.
	phaseStarts  []time.Duration
	profileTimes []time.Duration
}

var peakTimeline = timeline{
	generatorsAt: -joinDuration - 20*time.Second, endAt: endAt, serversEndAt: endAt + 30*time.Second, usageInterval: time.Second,
	phaseStarts:  []time.Duration{0, firstFaultAt, zoneLossAt, zoneLossAt + zoneLossLength},
	profileTimes: []time.Duration{firstFaultAt - profileDuration - time.Second, zoneLossAt},
}

// The actions of a fault.
const killNode, restartNode, pauseNode, pauseMember = "kill_node", "restart_node", "pause_node", "pause_store_member"

// leaderIndex stands for the member that leads the store at the time of a fault.
const leaderIndex = -1

// fault is an event of the scenario. index is that of a node, or with pauseMember that of a member.
type fault struct {
	at     time.Duration
	action string
	index  int
	length time.Duration
}

// listFaults returns two crashes, three pauses, a new store leader, a restart, and then the loss of the second zone.
func listFaults(nodeCount int) []fault {
	// The indexes are those of 60 nodes.
	faults := []fault{
		{firstFaultAt, killNode, 0, faultLength},
		{30 * time.Second, killNode, 25, faultLength},
		{45 * time.Second, pauseNode, 45, faultLength},
		{60 * time.Second, pauseNode, 3, faultLength},
		{75 * time.Second, pauseNode, 28, faultLength},
		{75 * time.Second, pauseMember, leaderIndex, faultLength},
		{95 * time.Second, restartNode, 48, faultLength},
	}
	for index, f := range faults {
		if f.action != pauseMember {
			faults[index].index = f.index * nodeCount / 60
		}
	}
	for index := range nodeCount / zoneCount {
		faults = append(faults, fault{zoneLossAt, pauseNode, nodeCount/zoneCount + index, zoneLossLength})
	}
	return faults
}

type object = map[string]any

func (f fault) buildEvent() object {
	event := object{"at": f.at.String(), "action": f.action, "node": f.index}
	switch f.action {
	case killNode:
		event["restart_after"] = f.length.String()
	case pauseNode:
		event["for"] = f.length.String()
	case pauseMember:
		delete(event, "node")
		event["for"], event["member"] = f.length.String(), f.index
		if f.index == leaderIndex {
			event["member"] = "leader"
		}
	}
	return event
}

func buildEvents(faults []fault) (events []object) {
	for _, f := range faults {
		events = append(events, f.buildEvent())
	}
	return events
}

var links = [...]struct {
	name    string
	network object
}{
	{"broadband", object{"rtt": "30ms", "jitter": "5ms", "loss": 0.001}},
	{"cellular", object{"rtt": "80ms", "jitter": "20ms", "loss": 0.01}},
	{"poor", object{"rtt": "150ms", "jitter": "40ms", "loss": 0.02}},
}

type roomType struct {
	size                    int
	countByLink             [len(links)]float64
	videoKbps, frameRate    int
	cameraShare, mutedShare float64
}

// roomTypes add up to 100 rooms and 750 people, who get 128,000 packets a second.
var roomTypes = [...]roomType{
	{2, [...]float64{16, 11, 4}, 1200, 30, 0.9, 0.1},
	{5, [...]float64{18, 13, 5}, 400, 25, 0.5, 0.5},
	{12, [...]float64{15, 10, 4}, 200, 15, 0.2, 0.85},
	{40, [...]float64{2, 1, 1}, 150, 15, 0.075, 0.95},
}

// workload is what the people of each node do.
type workload struct {
	RoomScale         float64 `default:"1" help:"Factor for each node's rooms."`
	MessagesPerMinute float64 `default:"1" help:"Durable messages of each person."`
	FixedBitrate      bool    `help:"Make the cameras and microphones ignore the reductions that a node asks for. A browser follows them."`
	KeepChanges       bool    `help:"Do not undo the random changes. They open muted microphones, which adds half to the load until the zone is lost."`
}

// buildScenario returns the scenario file of the people who start on nodeIndex.
func (w workload) buildScenario(l layout, nodeIndex int) ([]byte, error) {
	return json.MarshalIndent(object{
		"name": "peak", "seed": 5000, "duration": endAt.String(), "rooms": w.buildGroups(nodeIndex, ""), "events": buildEvents(listFaults(len(l.Nodes))),
		"cluster": object{"nodes": len(l.Nodes), "store_members": len(l.Stores)},
	}, "", " ")
}

// buildGroups returns the rooms with real media that start on nodeIndex.
func (w workload) buildGroups(nodeIndex int, prefix string) (groups []object) {
	for _, room := range roomTypes {
		for linkIndex := range links {
			groups = append(groups, w.buildGroup(prefix, room, linkIndex, room.countByLink[linkIndex])...)
		}
	}
	for _, group := range groups {
		group["node"] = nodeIndex
	}
	return groups
}

// buildGroup returns one group, or none if count times RoomScale is rounded to 0.
func (w workload) buildGroup(prefix string, room roomType, linkIndex int, count float64) []object {
	if count = math.Round(count * w.RoomScale); count == 0 {
		return nil
	}
	media := object{"video": object{"kbps": room.videoKbps, "fps": room.frameRate}}
	if !w.FixedBitrate {
		media["adaptive"] = true
	}
	group := object{
		"name": fmt.Sprintf("%s%s-%d", prefix, links[linkIndex].name, room.size), "count": int(count), "size": room.size,
		"join_over": joinDuration.String(), "network": links[linkIndex].network,
		"publish": object{"audio": 1, "video": room.cameraShare}, "muted_audio": room.mutedShare,
		"changes_per_minute": 1, "change_skew": 0.5, "messages": object{"durable_per_minute": w.MessagesPerMinute},
		"media": media,
	}
	if !w.KeepChanges {
		group["undo_changes_after"] = "3s"
	}
	return []object{group}
}
