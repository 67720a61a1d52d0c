package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/compose"
)

type composeCommand struct {
	Directories []string `arg:"" name:"lesson" sep:"none" help:"Directory of the lesson, OUTPUT/ROOM/LESSON. Name one for each disk that has a part of it."`
	Output      string   `required:"" short:"o" placeholder:"FILE" help:"New file that ends with .mp4 or .webm."`
	Height      int      `default:"720" help:"Rows of the video, which has the shape 16:9."`
	Group       string   `xor:"view" help:"Show this breakout group while it has members. Default: the main group."`
	Follow      string   `xor:"view" placeholder:"IDENTITY" help:"Show the breakout group that this participant is in at each time."`
	FFmpeg      string   `name:"ffmpeg" default:"ffmpeg" help:"Name or path of ffmpeg."`
}

var gapView = view[compose.TimelineEntry]{
	headings: []string{"GAP AT", "DURATION", "REASON", "IDENTITY", "KIND"},
	listCells: func(gap compose.TimelineEntry) []any {
		duration := "unknown"
		if !gap.End.IsZero() {
			duration = gap.End.Sub(gap.Time).String()
		}
		return []any{time.Duration(gap.Offset * float64(time.Second)).Round(time.Millisecond), duration, gap.Reason, gap.Identity, gap.Kind}
	},
}

func (c *composeCommand) Run(ctx context.Context) error {
	timeline, err := compose.WriteVideo(ctx, compose.Config{
		Directories: c.Directories, OutputPath: c.Output, Height: c.Height, Group: c.Group, Follow: c.Follow, FFmpeg: c.FFmpeg, Log: os.Stderr,
	})
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %q and %q.\n", c.Output, compose.GetTimelinePath(c.Output))
	if gaps := slices.DeleteFunc(timeline, func(entry compose.TimelineEntry) bool { return entry.Type != archive.EntryGap }); len(gaps) > 0 {
		return gapView.printTable(gaps...)
	}
	return nil
}
