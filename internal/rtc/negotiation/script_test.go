package negotiation

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

var rewrite = flag.Bool("rewrite", false, "replace the expected output in testdata/*.txt by the actual output")

// TestScripts runs testdata/*.txt. Lines that start with # are comments, indented lines are the
// expected output of the preceding command, and the commands are:
//
//	intent client|server [TRACK_ID...]   SetIntent, and Negotiate if connected; ids "v..." are video
//	deliver client|server                that side receives its oldest message in flight
//	cut                                  disconnect and lose every message in flight
//	resume                               reconnect and call Resend on both sides
//
// Both sides must have converged at the end of a script.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			actual := runScript(t, string(expected))
			if *rewrite {
				require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
				return
			}
			require.Equal(t, string(expected), actual)
		})
	}
}

// runScript returns script with the actual output under each command.
func runScript(t *testing.T, script string) string {
	h := newHarness(t)
	var result strings.Builder
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		result.WriteString(line)
		if line == "\n" || strings.HasPrefix(line, "#") {
			continue
		}
		for role, output := range h.runCommand(line) {
			for _, text := range h.formatOutput(Role(role), output) {
				fmt.Fprintf(&result, "  %s %s\n", roleNames[role], strings.TrimSpace(text))
			}
		}
	}
	require.True(t, h.isIdle(), "the script ends with messages in flight:\n%s", &result)
	h.checkConvergence()
	return result.String()
}

// runCommand returns the output of each role.
func (h *harness) runCommand(command string) (outputs [2]Output) {
	switch fields := strings.Fields(command); fields[0] {
	case "intent":
		role := Role(slices.Index(roleNames, fields[1]))
		outputs[role] = h.setIntent(role, fields[2:]...)
	case "deliver":
		role := Role(slices.Index(roleNames, fields[1]))
		require.NotEmpty(h.t, h.peers[role].inbox, command)
		outputs[role] = h.deliverMessage(role)
	case "cut":
		h.cutConnection()
	case "resume":
		outputs[Polite], outputs[Impolite] = h.resumeConnection()
	default:
		h.t.Fatalf("unknown command %q", command)
	}
	return outputs
}

func (h *harness) formatOutput(role Role, output Output) (lines []string) {
	for _, t := range output.Transitions {
		lines = append(lines, fmt.Sprintf("%s -> %s: %s %d %s", t.From, t.To, t.Operation, t.OfferID, t.Cause))
	}
	if len(output.RejectedTrackIDs) > 0 {
		lines = append(lines, fmt.Sprintf("reports %v rejected: %s", output.RejectedTrackIDs, output.RejectionReason))
	}
	if p := h.peers[role]; output.StreamsChanged {
		lines = append(lines, fmt.Sprintf("streams: sending %v, receiving %v", listTrackIDs(p.Sending()), listTrackIDs(p.Receiving())))
	}
	if output.Message == nil {
		return lines
	}
	if reply := output.Message.Reply; reply != nil {
		details := strings.Join(reply.TrackIDs, " ")
		if reply.Outcome == protocol.OfferAnswered {
			details = h.summarizeSDP(reply.SDP, nil)
		}
		lines = append(lines, fmt.Sprintf("sends reply %d %s %s", reply.OfferID, reply.Outcome, details))
	}
	if offer := output.Message.Offer; offer != nil {
		lines = append(lines, fmt.Sprintf("sends offer %d %s", offer.ID, h.summarizeSDP(offer.SDP, offer.Tracks)))
	}
	return lines
}

func (h *harness) summarizeSDP(text string, trackIDs map[string]string) string {
	var summaries []string
	for _, s := range parseSDP(h.t, text).Sections {
		summaries = append(summaries, strings.TrimSpace(fmt.Sprintln(s.Mid, s.Kind, s.Direction(), trackIDs[s.Mid])))
	}
	return "[" + strings.Join(summaries, ", ") + "]"
}
