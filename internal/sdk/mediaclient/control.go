package mediaclient

import (
	"context"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	handshakeTimeout = 10 * time.Second
	// disconnectTimeout and failureTimeout count from the last authenticated packet.
	disconnectTimeout = 2500 * time.Millisecond
	failureTimeout    = disconnectTimeout + 10*time.Second
	// Reports have no timer of their own. minReportInterval is just below consentInterval, so they
	// accompany every consent check.
	minReportInterval = 900 * time.Millisecond
)

// controlEffects is what the control goroutine must do after it has released the mutex.
type controlEffects struct {
	state            State
	repeatsState     bool
	activation       table.Activation
	node             *Node
	standby          standbyStatus
	keyframeTrackIDs []string
	tailTrackIDs     []string
	retransmitFlight bool
	// timeout is the time until the next timer expires.
	timeout time.Duration
}

// runControlLoop returns when c has failed or is closed, and then ends the other goroutines.
func (c *Conn) runControlLoop(ctx context.Context) {
	defer c.cancel()
	timer := time.NewTimer(consentInterval)
	defer timer.Stop()
	for reported := (controlEffects{state: Connecting}); ; {
		c.dialIfDue(ctx)
		c.searchIfDue(ctx)
		effects := c.runTimers(ctx)
		if ctx.Err() != nil {
			return
		}
		c.applyEffects(effects, reported)
		if reported = effects; reported.state == Failed {
			return
		}
		timer.Reset(effects.timeout)
		select {
		case <-timer.C:
		case <-c.wakeup:
		case <-ctx.Done():
			return
		}
	}
}

// applyEffects reports what has changed since the effects in reported.
func (c *Conn) applyEffects(effects, reported controlEffects) {
	if effects.retransmitFlight {
		c.handshake.Retransmit()
	}
	if (effects.state != reported.state || effects.repeatsState) && c.config.OnStateChange != nil {
		c.config.OnStateChange(effects.state)
	}
	c.reportStandby(effects, reported)
	if effects.activation != reported.activation && c.config.OnActivation != nil {
		c.config.OnActivation(effects.activation)
	}
	if c.config.OnUnconfirmedTail != nil {
		for _, trackID := range effects.tailTrackIDs {
			c.config.OnUnconfirmedTail(trackID)
		}
	}
	if c.config.OnKeyframeRequest != nil {
		for _, trackID := range effects.keyframeTrackIDs {
			c.config.OnKeyframeRequest(trackID)
		}
	}
}

func (c *Conn) runTimers(ctx context.Context) controlEffects {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	effects := controlEffects{activation: c.activation, tailTrackIDs: c.pollTailProbes(now)}
	// Checks repeat within maxCheckTimeout on a silent path, so these timeouts need no timer.
	if silence := now.Sub(c.receivedAt) - c.path.extension; silence >= failureTimeout {
		c.state = Failed
	} else if silence >= disconnectTimeout && c.state == Connected {
		c.state = Disconnected
	}
	if !now.Before(c.path.checkAt) {
		c.sendCheck(now)
		// The server drops DTLS from an unchecked address. Sending the flight right behind each check,
		// instead of after the response, saves a round trip.
		effects.retransmitFlight = c.state == Connecting && !c.path.isValidated
	}
	c.session.Estimator.ProbeIfDue(now, 0, c.sendMeter.GetBitrate(now))
	if c.session.HasKeys() && c.session.SendRTCP(append(c.buildReports(now), c.listRequestsIfDue(now)...), &c.path) != nil {
		c.state = Failed
	}
	effects.timeout = min(c.detectSilence(ctx, now), c.path.checkAt.Sub(now), c.computeDialTime().Sub(now))
	if effects.timeout, effects.node = min(effects.timeout, c.checkStandbyIfDue(ctx, now)), c.node; c.standby != nil {
		effects.standby = standbyStatus{c.standby, c.standby.isAnswered}
	}
	if !c.feedbackAt.IsZero() {
		effects.timeout = min(effects.timeout, c.feedbackAt.Sub(now))
	}
	effects.repeatsState, c.repeatsState = c.repeatsState, false
	effects.state, effects.keyframeTrackIDs, c.keyframeTrackIDs = c.state, c.keyframeTrackIDs, nil
	return effects
}

// buildReports returns the sender and receiver reports if they are due.
func (c *Conn) buildReports(now time.Time) []rtcp.Packet {
	if now.Before(c.reportAt) {
		return nil
	}
	c.reportAt = now.Add(minReportInterval)
	receptionReports := make([]rtcp.ReceptionReport, 0, len(c.receivers))
	for _, inbound := range c.receivers {
		receptionReports = inbound.AppendReport(receptionReports, now)
	}
	packets := c.session.AppendReceiverReports(nil, receptionReports)
	for _, s := range c.senders {
		if !s.mayRepeatTail(now) {
			s.cache.ReleaseIfIdle(now)
		}
		if report := s.BuildReport(now, s.clock); report != nil {
			packets = append(packets, report)
		}
	}
	return packets
}
