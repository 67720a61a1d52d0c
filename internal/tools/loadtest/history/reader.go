package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// ReadRun reads and validates the run file of the history in directory.
func ReadRun(directory string) (*Run, error) {
	path := filepath.Join(directory, runFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	run, err := decodeRun(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return run, nil
}

// ReadRoom reads and validates the records of run.Rooms[index]. In the result, times never fall,
// each record has the fields of its kind, and each client's first record is of KindClient.
func ReadRoom(directory string, run *Run, index int) ([]Record, error) {
	path := getRoomPath(directory, index)
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	defer file.Close()
	records, err := decodeRecords(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if expected := run.Rooms[index].RecordCount; len(records) != expected {
		return nil, fmt.Errorf("%s has %d records, expected %d", path, len(records), expected)
	}
	return records, nil
}

func decodeRun(data []byte) (*Run, error) {
	if len(data) == 0 {
		return nil, errors.New("the file is empty: the recording did not finish")
	}
	run := &Run{}
	if err := json.Unmarshal(data, run); err != nil {
		return nil, err
	}
	if run.Version != Version {
		return nil, fmt.Errorf("version is %d, expected %d", run.Version, Version)
	}
	if run.Settings.ResumeWindow <= 0 {
		return nil, fmt.Errorf("resume_window is %v, expected a positive duration", run.Settings.ResumeWindow)
	}
	return run, errors.Join(run.validatePhases(), run.validateFaults())
}

func (r *Run) validatePhases() error {
	var previous Time
	for _, phase := range []Phase{MeasureStart, MeasureEnd, QuietStart, QuietEnd} {
		at, found := r.Phases[phase]
		if !found || at < previous || at > r.End {
			return fmt.Errorf("phase %s is missing or out of order", phase)
		}
		previous = at
	}
	if duration := r.Phases[QuietEnd] - r.Phases[QuietStart]; duration < MinQuietPeriod {
		return fmt.Errorf("the quiet period lasts %v, expected at least %v", duration, MinQuietPeriod)
	}
	return nil
}

func (r *Run) validateFaults() error {
	for i, fault := range r.Faults {
		var hasTarget bool
		switch fault.Action {
		case KillNode, RestartNode, RollingRestart, PauseNode, PartitionNode, StarveNode, LimitNodeLink:
			hasTarget = fault.Node != ""
		case KillStoreMember, PauseStoreMember:
			hasTarget = fault.StoreMember != ""
		case SwitchNetwork, DisconnectClients, StarveClients, BlockNode, PartitionClient:
			hasTarget = fault.Room != "" && fault.Client > 0
		}
		if !hasTarget || fault.End < fault.Start {
			return fmt.Errorf("fault %d has an unknown action, no target or a negative duration: %+v", i, fault)
		}
	}
	return nil
}

func decodeRecords(reader io.Reader) ([]Record, error) {
	var (
		records     []Record
		previous    Time
		clientCount int
	)
	for decoder := json.NewDecoder(reader); ; {
		var record Record
		err := decoder.Decode(&record)
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		if record.Kind == KindClient {
			clientCount++
		}
		if err == nil {
			err = record.validate(previous, clientCount)
		}
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", len(records)+1, err)
		}
		records, previous = append(records, record), record.Time
	}
}

func (r *Record) validate(previous Time, clientCount int) error {
	minClient, maxClient := 1, clientCount
	switch r.Kind {
	case KindClient:
		minClient = clientCount
	case KindAudit, KindCommand, KindRead, KindWebhook:
		minClient, maxClient = 0, 0
	}
	switch {
	case r.Time < previous:
		return fmt.Errorf("time %v is before the previous record's %v", r.Time, previous)
	case r.Client < minClient || r.Client > maxClient:
		return fmt.Errorf("client is %d, expected %d to %d", r.Client, minClient, maxClient)
	case !r.hasRequiredFields():
		return fmt.Errorf("kind %.80q is unknown, or a field of it is missing or invalid", r.Kind)
	default:
		return nil
	}
}

func (r *Record) hasRequiredFields() bool {
	switch r.Kind {
	case KindJoinCall, KindJoinReturn, KindLeaveCall, KindClose, KindDisconnected, KindAttached, KindRoster, KindCorruptPacket, KindDownlink, KindDelayed, KindMoved:
		return true
	case KindClient:
		return r.Info != nil
	case KindSent:
		return r.Sent != nil
	case KindReceived:
		return r.Received != nil
	case KindActivated:
		return r.Activation != nil
	case KindRequested:
		return r.Request != nil
	case KindCompleted:
		return r.Outcome != nil
	case KindTransition:
		return r.Transition != nil
	case KindApplied:
		return r.Event != nil
	case KindState:
		return r.State == StateConnected || r.State == StateReconnecting || r.State == StateEnded
	case KindPacketsSent, KindPacketsReceived:
		return r.Packets != nil && r.Packets.First <= r.Packets.Last && r.Packets.FirstSent <= r.Packets.LastSent
	case KindAudit:
		return r.Audit != nil
	case KindCommand:
		return r.Command != nil
	case KindRead:
		return r.Read != nil
	case KindWebhook:
		return r.Webhook != nil
	default:
		return false
	}
}
