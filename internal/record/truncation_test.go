package record

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/at-wat/ebml-go"
	"github.com/stretchr/testify/require"
)

var cutsEveryByte = flag.Bool("every-byte", false, "truncate the files at every byte, which takes several minutes")

// listBlockEnds returns the end of each frame in a file, and the start of each cluster.
func listBlockEnds(t *testing.T, content []byte) (blockEnds, clusterStarts []int) {
	var document struct {
		Segment struct {
			Cluster []struct{ SimpleBlock []ebml.Block }
		}
	}
	require.NoError(t, ebml.Unmarshal(bytes.NewReader(content), &document, ebml.WithIgnoreUnknown(true), ebml.WithElementReadHooks(func(element *ebml.Element) {
		if element.Type == ebml.ElementCluster {
			clusterStarts = append(clusterStarts, int(element.Position))
		}
	})))
	end := 0
	for clusterIndex, cluster := range document.Segment.Cluster {
		end = clusterStarts[clusterIndex]
		for _, block := range cluster.SimpleBlock {
			// A block's header ends with its flags, and precedes its frame.
			flags := map[bool]byte{true: 0x80}[block.Keyframe]
			pattern := append([]byte{0x81, byte(block.Timecode >> 8), byte(block.Timecode), flags}, block.Data[0]...)
			end += bytes.Index(content[end:], pattern) + len(pattern)
			blockEnds = append(blockEnds, end)
		}
	}
	return blockEnds, clusterStarts
}

// requireTruncationsPlay cuts a file at each byte of its structure, and at some inside frames: around the start of a
// cluster and the end of a block, and in the index. ffmpeg must decode every frame that is complete.
func requireTruncationsPlay(t *testing.T, content []byte) {
	blockEnds, clusterStarts := listBlockEnds(t, content)
	var sizes []int
	for size := blockEnds[0]; size <= len(content); size++ {
		isNear := func(position int) bool { return size >= position-1 && size < position+18 }
		if *cutsEveryByte || isNear(clusterStarts[1]) || isNear(blockEnds[0]) || isNear(blockEnds[len(blockEnds)-1]) || size%(len(content)/16) == 0 {
			sizes = append(sizes, size)
		}
	}
	const filesPerProcess = 100
	for batch := range slices.Chunk(sizes, filesPerProcess) {
		directory := t.TempDir()
		inputs, outputs := []string{"-nostdin", "-loglevel", "fatal"}, []string{}
		for index, size := range batch {
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(size)), content[:size], 0o600))
			inputs = append(inputs, "-threads", "1", "-i", fmt.Sprint(size))
			outputs = append(outputs, "-map", fmt.Sprint(index), "-fps_mode", "passthrough", "-threads", "1", "-f", "framecrc", fmt.Sprint(size, ".txt"))
		}
		command := exec.Command("ffmpeg", append(inputs, outputs...)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		for _, size := range batch {
			frames, err := os.ReadFile(filepath.Join(directory, fmt.Sprint(size, ".txt")))
			require.NoError(t, err)
			expectedCount, _ := slices.BinarySearch(blockEnds, size+1)
			require.Equal(t, expectedCount, strings.Count(string(frames), "\n0,"), "cut at %d of %d bytes", size, len(content))
		}
		require.NoError(t, os.RemoveAll(directory))
	}
}
