package checker

// roomCheck runs every check of one room, in the order that their results need.
type roomCheck struct {
	room       *room
	findings   *findings
	faultModel *faultModel
	meter      *meter

	logs         *logChecker
	requests     *requestChecker
	commands     *commandChecker
	messages     *messageChecker
	sessions     *sessionChecker
	packets      *packetChecker
	presence     *presenceChecker
	negotiations *negotiationChecker
	views        *viewChecker
	restores     *restoreChecker
	activations  *activationChecker
}

func newRoomCheck(r *room) *roomCheck {
	f := &findings{room: r}
	m := newFaultModel(r, f.countExemption)
	k := &roomCheck{
		room: r, findings: f, faultModel: m, meter: &meter{room: r, findings: f, faultModel: m},

		requests:     &requestChecker{room: r, findings: f},
		commands:     &commandChecker{room: r, findings: f},
		messages:     &messageChecker{room: r, findings: f},
		sessions:     &sessionChecker{room: r, findings: f, faultModel: m},
		packets:      &packetChecker{room: r, findings: f, faultModel: m},
		views:        &viewChecker{room: r, findings: f, faultModel: m},
		activations:  &activationChecker{room: r, findings: f, faultModel: m},
		presence:     &presenceChecker{findings: f, faultModel: m},
		negotiations: &negotiationChecker{findings: f, faultModel: m},
	}
	k.logs = &logChecker{room: r, findings: f, viewChecker: k.views, requestChecker: k.requests, commandChecker: k.commands}
	k.restores = &restoreChecker{room: r, findings: f, faultModel: m, meter: k.meter}
	return k
}

// runChecks replays the logs first, because that links events, tracks and streams to the clients.
func (k *roomCheck) runChecks() Result {
	webhookSummaries := k.logs.checkWebhookOrder()
	for _, log := range k.logs.buildLogs() {
		k.logs.replayLog(log, webhookSummaries)
		k.logs.checkDurability(log)
		k.requests.checkRealTimeOrder(log)
		k.commands.checkReadSequences(log)
	}
	k.commands.checkCommands()
	k.messages.checkAuditedRecorders()
	k.commands.checkReadBans()
	k.sessions.checkUnclaimedJoins()
	k.faultModel.recordOwners(k.logs.checkEpochOwners())
	for _, c := range k.room.clients {
		c.explainedOutages = k.faultModel.findExplainedOutages(c)
		k.findings.result.Measurements.VideoPauses += k.room.resolveStreams(c)
		c.saturated, c.congested = c.findCongestedPeriods()
		k.faultModel.addNodeLinkLimits(c)
	}
	for _, c := range k.room.clients {
		k.sessions.checkJoinOutcome(c)
		k.commands.checkAdmission(c)
		k.packets.checkLocalChoices(c)
		if !c.hasJoined() {
			continue
		}
		k.logs.checkEventDelivery(c)
		k.messages.checkReceivedMessages(c)
		k.messages.checkNoHiddenReceived(c)
		k.requests.checkRequests(c)
		k.sessions.checkSession(c)
		k.sessions.checkQuietConnection(c)
		k.presence.checkPresence(c)
		k.negotiations.checkNegotiation(c)
		k.packets.checkStreams(c)
		k.views.checkTrackSelections(c)
		if !c.Observer {
			k.restores.checkRestores(c)
			k.meter.measureClient(c)
		}
	}
	for _, c := range k.room.clients {
		if c.unrecovered && !c.Observer {
			k.findings.result.Measurements.UnrecoveredParticipants++
		}
	}
	k.activations.checkSingleForwarder()
	k.activations.checkActivations()
	k.meter.measureIfUnaffected()
	k.meter.measureGroup()
	k.meter.measureImpact()
	if k.room.isUnaudited {
		k.findings.result.UnauditedRoomCount = 1
	}
	return k.findings.result
}
