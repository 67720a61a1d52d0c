package replica

import (
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// capabilities is the value of protocol.Welcome.Capabilities.
var capabilities = []string{protocol.CapabilityLayers, protocol.CapabilityPreviousCredentials, protocol.CapabilityAudioCopies}

// LayerDemand reports which layers of a table.Transport's simulcast tracks the forwarding engine needs.
type LayerDemand struct {
	TransportID uint64
	Layers      protocol.Layers
}

func (input LayerDemand) applyTo(r *Replica) {
	for _, session := range r.sessions {
		if transport := session.transport; transport != nil && uint64(transport.connection) == input.TransportID {
			transport.layerDemand = input.Layers
			r.sendLayers(session)
		}
	}
}

func (r *Replica) sendLayers(session *session) {
	if demand := session.transport.layerDemand; len(demand.Counts) > 0 {
		r.sendToSession(session, protocol.ServerMessage{Layers: &demand})
	}
}

func (r *Replica) handlePreferences(session *session, preferences protocol.Preferences) {
	tracks := make(map[string]table.Preference, len(preferences.Tracks))
	for trackID, preference := range preferences.Tracks {
		tracks[trackID] = table.Preference(preference)
	}
	session.preferences = table.Preferences{Default: table.Preference(preferences.Default), Tracks: tracks}
	session.transport.entry, r.tableChanged = nil, true
	if r.ranking.isLarge {
		r.refreshSubscriptions(session)
	}
}
