package signaling

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// BufferLimits bound the messages that a node holds for its clients, in both directions.
type BufferLimits struct {
	// A connection above BytesPerConnection is closed. Above TotalBytes, the connections that hold the most are.
	BytesPerConnection, TotalBytes int64
	// Timeout closes a connection that takes longer to read a message, or to complete one that it has started.
	Timeout time.Duration
}

// DefaultBufferLimits hold several messages of the largest size for one client, and the offers of a takeover of
// 4,000 participants in rooms of 40.
var DefaultBufferLimits = BufferLimits{BytesPerConnection: 8 << 20, TotalBytes: 128 << 20, Timeout: 30 * time.Second}

// budget applies BufferLimits to the accounts of all connections. It is safe for concurrent use.
type budget struct {
	limits                    BufferLimits
	totalBytes, overflowCount atomic.Int64

	mutex    sync.Mutex
	accounts map[*account]struct{}
}

// account counts the bytes that one connection holds.
type account struct {
	budget          *budget
	abortConnection func()
	isAuthenticated atomic.Bool

	mutex     sync.Mutex
	byteCount int64
	isClosed  bool
}

func newBudget(limits BufferLimits) *budget {
	return &budget{limits: limits, accounts: map[*account]struct{}{}}
}

// openAccount takes an abortConnection that does not block.
func (b *budget) openAccount(abortConnection func()) *account {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	a := &account{budget: b, abortConnection: abortConnection}
	b.accounts[a] = struct{}{}
	return a
}

// evictAccounts frees a quarter of the budget, so that it runs rarely. Unauthenticated connections go first,
// so that nobody without a token can displace a participant.
func (b *budget) evictAccounts() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.totalBytes.Load() <= b.limits.TotalBytes {
		return
	}
	for _, isAuthenticated := range []bool{false, true} {
		for _, a := range b.listLargestFirst(isAuthenticated) {
			if b.totalBytes.Load() <= b.limits.TotalBytes*3/4 {
				return
			}
			a.reportOverflow()
		}
	}
}

// listLargestFirst omits empty accounts. The caller holds the mutex.
func (b *budget) listLargestFirst(isAuthenticated bool) (accounts []*account) {
	byteCounts := map[*account]int64{}
	for a := range b.accounts {
		if byteCount := a.addBytes(0); byteCount > 0 && a.isAuthenticated.Load() == isAuthenticated {
			accounts, byteCounts[a] = append(accounts, a), byteCount
		}
	}
	slices.SortFunc(accounts, func(x, y *account) int { return cmp.Compare(byteCounts[y], byteCounts[x]) })
	return accounts
}

// chargeBytes may abort this connection or others.
func (a *account) chargeBytes(byteCount int) {
	if a.addBytes(int64(byteCount)) > a.budget.limits.BytesPerConnection {
		a.reportOverflow()
	} else if a.budget.totalBytes.Load() > a.budget.limits.TotalBytes {
		a.budget.evictAccounts()
	}
}

func (a *account) releaseBytes(byteCount int) { a.addBytes(-int64(byteCount)) }

func (a *account) addBytes(difference int64) (byteCount int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isClosed {
		a.byteCount += difference
		a.budget.totalBytes.Add(difference)
	}
	return a.byteCount
}

// reportOverflow aborts the connection, and counts that once.
func (a *account) reportOverflow() {
	if a.releaseAll() {
		a.budget.overflowCount.Add(1)
	}
	a.abortConnection()
}

// releaseAll makes later charges have no effect.
func (a *account) releaseAll() (wasOpen bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.budget.totalBytes.Add(-a.byteCount)
	wasOpen, a.isClosed, a.byteCount = !a.isClosed, true, 0
	return wasOpen
}

func (a *account) close() {
	a.releaseAll()
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	delete(a.budget.accounts, a)
}
