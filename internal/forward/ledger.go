package forward

import (
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
)

// outcomeRetention is how long a mirrorRegistry knows a token. An active replica that asks later must claim its room instead.
const outcomeRetention = 30 * time.Second

// mirrorRegistry is an engine's mirror.Ledger. The zero value is ready to use, and it is safe for concurrent use.
type mirrorRegistry struct {
	mutex    sync.Mutex
	outcomes map[indexgrant.Token]mirror.Outcome
	// entries is in order of time.
	entries []ledgerEntry
}

type ledgerEntry struct {
	token   indexgrant.Token
	endedAt time.Time
}

// RecordOutcome implements mirror.Ledger.
func (l *mirrorRegistry) RecordOutcome(now time.Time, token indexgrant.Token, outcome mirror.Outcome) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; len(l.entries) > 0 && now.Sub(l.entries[0].endedAt) >= outcomeRetention; l.entries = l.entries[1:] {
		delete(l.outcomes, l.entries[0].token)
	}
	if l.outcomes == nil {
		l.outcomes = map[indexgrant.Token]mirror.Outcome{}
	}
	l.outcomes[token], l.entries = outcome, append(l.entries, ledgerEntry{token, now})
}

// GetOutcome implements mirror.Ledger.
func (l *mirrorRegistry) GetOutcome(token indexgrant.Token) mirror.Outcome {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.outcomes[token]
}
