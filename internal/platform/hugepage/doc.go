// Package hugepage backs the Go heap with transparent huge pages where Linux grants them only on request.
//
// Linux frees a dead process's memory before it closes its sockets, so the time until clients notice a
// crash grows with the number of pages: 65 ms for a node with 800 participants, and 8 ms with huge
// pages. See journal/decisions/restore-time.md.
package hugepage
