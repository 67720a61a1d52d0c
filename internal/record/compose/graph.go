package compose

import (
	"fmt"
	"image"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	frameRate = 30
	// While a screen is shared, the cameras have one part of the width in sidebarDivisor.
	sidebarDivisor = 5
	// A name has one part of the video's height in labelDivisor, and at most a fifth of its tile's.
	labelDivisor = 36
)

var rotationFilters = map[int]string{90: ",transpose=clock", 180: ",hflip,vflip", 270: ",transpose=cclock"}

// layout gives each identity with a camera a tile, at some times.
type layout struct {
	tiles []image.Rectangle
	times []interval
}

// divideArea returns count tiles of area, in the grid whose tiles fit the largest pictures of 16:9.
func divideArea(area image.Rectangle, count int) (tiles []image.Rectangle) {
	var size image.Point
	bestColumnCount := 1
	for columnCount := 1; columnCount <= count; columnCount++ {
		candidate := image.Pt(area.Dx()/columnCount, area.Dy()/((count+columnCount-1)/columnCount))
		if min(candidate.X*9, candidate.Y*16) >= min(size.X*9, size.Y*16) {
			size, bestColumnCount = candidate, columnCount
		}
	}
	// Chroma subsampling needs even coordinates. A tile is at most square, so that its name is near its picture.
	size = image.Pt(max(size.X&^1, 2), max(min(size.X, size.Y)&^1, 2))
	rowCount := (count + bestColumnCount - 1) / bestColumnCount
	area.Min.Y += (area.Dy() - rowCount*size.Y) / 2 &^ 1
	for index := range count {
		corner := area.Min.Add(image.Pt(index%bestColumnCount*size.X, index/bestColumnCount*size.Y))
		tiles = append(tiles, image.Rectangle{Min: corner, Max: corner.Add(size)})
	}
	return tiles
}

// graph builds an ffmpeg filter graph with the outputs [video] and [audio]. Input i is clips[i]. It contains no text of a user.
type graph struct {
	clips    []clip
	frame    image.Rectangle
	duration time.Duration
	// identities are those with a camera, by their first appearance.
	identities []string
	// With drawsNames, the file name-i.txt has the name of identities[i].
	drawsNames bool

	chains []string
	// layerCount numbers the current picture, which each overlay replaces.
	layerCount int
}

func newGraph(clips []clip, height int, duration time.Duration) *graph {
	g := &graph{clips: clips, frame: image.Rect(0, 0, height*16/9&^1, height), duration: duration}
	for _, c := range clips {
		if c.Kind == protocol.KindVideo && !slices.Contains(g.identities, c.Identity) {
			g.identities = append(g.identities, c.Identity)
		}
	}
	return g
}

func (g *graph) buildText() string {
	g.addChain("color=black:size=%dx%d:rate=%d:duration=%.3f[layer0]", g.frame.Dx(), g.frame.Dy(), frameRate, g.duration.Seconds())
	screenArea, layouts := g.buildLayouts()
	for index, c := range g.clips {
		switch c.Kind {
		case protocol.KindScreen:
			g.addVideo(index, []image.Rectangle{screenArea}, [][]interval{c.listVisibleTimes()})
		case protocol.KindVideo:
			g.addCamera(index, layouts)
		}
	}
	if g.drawsNames {
		for _, current := range layouts {
			g.addNames(current)
		}
	}
	g.addChain("[layer%d]format=yuv420p[video]", g.layerCount)
	g.addAudio()
	return strings.Join(g.chains, ";\n")
}

func (g *graph) addChain(format string, arguments ...any) {
	g.chains = append(g.chains, fmt.Sprintf(format, arguments...))
}

// buildLayouts returns a grid, and a sidebar for the times at which a screen is shared.
func (g *graph) buildLayouts() (screenArea image.Rectangle, _ []layout) {
	all := []interval{{0, g.duration}}
	gridTimes, screenArea, sidebar := all, g.frame, g.frame
	for _, c := range g.clips {
		if c.Kind == protocol.KindScreen {
			gridTimes = subtractIntervals(gridTimes, c.listVisibleTimes())
		}
	}
	if len(g.identities) > 0 {
		screenArea.Max.X = (g.frame.Dx() - g.frame.Dx()/sidebarDivisor) &^ 1
		sidebar.Min.X = screenArea.Max.X
	}
	return screenArea, []layout{
		{divideArea(g.frame, len(g.identities)), gridTimes},
		{divideArea(sidebar, len(g.identities)), subtractIntervals(all, gridTimes)},
	}
}

func (g *graph) addCamera(clipIndex int, layouts []layout) {
	var tiles []image.Rectangle
	var times [][]interval
	c := &g.clips[clipIndex]
	for _, current := range layouts {
		if visible := intersectIntervals(c.listVisibleTimes(), current.times); len(visible) > 0 {
			tiles, times = append(tiles, current.tiles[slices.Index(g.identities, c.Identity)]), append(times, visible)
		}
	}
	g.addVideo(clipIndex, tiles, times)
}

// addVideo shows a clip in tiles[i] at times[i]. Its size can change at any keyframe, which only scale and pad accept.
func (g *graph) addVideo(clipIndex int, tiles []image.Rectangle, times [][]interval) {
	c := &g.clips[clipIndex]
	for index, tile := range tiles {
		width, height := tile.Dx(), tile.Dy()
		if c.Rotation%180 != 0 {
			width, height = height, width
		}
		g.addChain("[%d:v]scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2:eval=frame,"+
			"pad=%[2]d:%[3]d:-1:-1:eval=frame%s,setpts=PTS+(%.3f)/TB[tile%d]",
			clipIndex, width, height, rotationFilters[c.Rotation], c.span.start.Seconds(), g.layerCount)
		g.addChain("[layer%d][tile%[1]d]overlay=%d:%d:enable='%s'[layer%d]", g.layerCount, tile.Min.X, tile.Min.Y, formatCondition(times[index]), g.layerCount+1)
		g.layerCount++
	}
}

// addNames labels each tile while its participant has a camera, muted or not.
func (g *graph) addNames(current layout) {
	for index, tile := range current.tiles {
		var spans []interval
		for _, c := range g.clips {
			if c.Kind == protocol.KindVideo && c.Identity == g.identities[index] {
				spans = append(spans, c.listIncludedTimes()...)
			}
		}
		if times := intersectIntervals(current.times, spans); len(times) > 0 {
			fontSize := max(min(g.frame.Dy()/labelDivisor, tile.Dy()/5, tile.Dx()/maxNameLength*2), 1)
			g.addChain("[layer%d]drawtext=textfile=name-%d.txt:expansion=none:fontsize=%d:fontcolor=white:box=1:boxcolor=black@0.5:x=%d:y=%d:enable='%s'[layer%d]",
				g.layerCount, index, fontSize, tile.Min.X+2, tile.Max.Y-fontSize-2, formatCondition(times), g.layerCount+1)
			g.layerCount++
		}
	}
}

// addAudio mixes every sound at its own level. aresample fills the time of a packet that cannot be decoded.
func (g *graph) addAudio() {
	g.addChain("anullsrc=sample_rate=48000:channel_layout=stereo,atrim=duration=%.3f[silence]", g.duration.Seconds())
	inputs := []string{"[silence]"}
	for index, c := range g.clips {
		if !c.Kind.IsVideo() {
			g.addChain("[%d:a]aresample=async=1:min_hard_comp=0.015%s,adelay=%d:all=1[sound%[1]d]", index, formatOmissionFilter(c), c.span.start.Milliseconds())
			inputs = append(inputs, fmt.Sprintf("[sound%d]", index))
		}
	}
	g.addChain("%samix=inputs=%d:duration=first:normalize=0[audio]", strings.Join(inputs, ""), len(inputs))
}

// formatOmissionFilter returns the filter that silences the omissions of c, in the time of its file, or "" if it has none.
func formatOmissionFilter(c clip) string {
	times := intersectIntervals([]interval{c.span}, c.omissions)
	if len(times) == 0 {
		return ""
	}
	for index, omitted := range times {
		times[index] = interval{omitted.start - c.span.start, omitted.end - c.span.start}
	}
	return fmt.Sprintf(",volume=0:enable='%s'", formatCondition(times))
}

// formatCondition returns an expression that holds at times. It is a balanced tree, because ffmpeg evaluates it recursively.
func formatCondition(times []interval) string {
	switch half := len(times) / 2; len(times) {
	case 0:
		return "0"
	case 1:
		return fmt.Sprintf("gte(t,%.3f)*lt(t,%.3f)", times[0].start.Seconds(), times[0].end.Seconds())
	default:
		return "(" + formatCondition(times[:half]) + ")+(" + formatCondition(times[half:]) + ")"
	}
}
