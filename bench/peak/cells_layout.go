package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

const (
	regionCount = 3
	// entryNodesPerCell is the number of each cell's URLs that a client is given.
	entryNodesPerCell = 2
)

// cellLayout names the hosts of a run with cells.
type cellLayout struct {
	// Cells has the sites of each cell, by the index of their region.
	Cells [][]site `yaml:"cells"`
	// MediaClients run the people with real media, and are in the first region.
	MediaClients []string `yaml:"media_clients"`
}

// site is the part of one cell that is in one region.
type site struct {
	Store string `yaml:"store"`
	// Nodes has a host once for each of its nodes. Each third of the list is a zone.
	Nodes   []string `yaml:"nodes"`
	Clients []string `yaml:"clients"`
}

// position is where a host is in a cellLayout.
type position struct {
	role                   role
	cellIndex, regionIndex int
	// index is that of a host of clients in its list.
	index         int
	isMediaClient bool
}

func readCellLayout(path string) (l cellLayout, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return l, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err = decoder.Decode(&l); err == nil {
		err = l.validate()
	}
	if err != nil {
		return l, fmt.Errorf("layout %s: %w", path, err)
	}
	return l, nil
}

func (l cellLayout) validate() error {
	if maxCount := scenario.MaxStoreMembers / regionCount; len(l.Cells) == 0 || len(l.Cells) > maxCount || len(l.MediaClients) == 0 {
		return fmt.Errorf("got %d cells and %d media_clients, expected 1 to %d cells and at least one of those hosts", len(l.Cells), len(l.MediaClients), maxCount)
	}
	hosts := slices.Clone(l.MediaClients)
	for cellIndex, sites := range l.Cells {
		if len(sites) != regionCount {
			return fmt.Errorf("cells[%d] has %d regions, expected %d", cellIndex, len(sites), regionCount)
		}
		for regionIndex, s := range sites {
			if s.Store == "" || len(s.Nodes) < zoneCount || len(s.Clients) == 0 {
				return fmt.Errorf("cells[%d][%d] has the store %q, %d nodes and %d clients, expected a store, at least %d nodes and a host of clients",
					cellIndex, regionIndex, s.Store, len(s.Nodes), len(s.Clients), zoneCount)
			}
			for _, n := range l.listNodes(cellIndex, regionIndex) {
				if n.portIndex >= maxNodesPerHost {
					return fmt.Errorf("host %q has over %d nodes", n.host, maxNodesPerHost)
				} else if n.portIndex == 0 {
					hosts = append(hosts, n.host)
				}
			}
			hosts = append(append(hosts, s.Store), s.Clients...)
		}
	}
	for index, host := range hosts {
		if slices.Contains(hosts[:index], host) {
			return fmt.Errorf("host %q has two entries, expected that only within one list of nodes", host)
		}
	}
	return nil
}

func (l cellLayout) findHost(host string) (position, error) {
	if index := slices.Index(l.MediaClients, host); index >= 0 {
		return position{role: clientRole, index: index, isMediaClient: true}, nil
	}
	for cellIndex, sites := range l.Cells {
		for regionIndex, s := range sites {
			for role, hosts := range map[role][]string{storeRole: {s.Store}, nodeRole: s.Nodes, clientRole: s.Clients} {
				if index := slices.Index(hosts, host); index >= 0 {
					return position{role: role, cellIndex: cellIndex, regionIndex: regionIndex, index: index}, nil
				}
			}
		}
	}
	return position{}, fmt.Errorf("--host is %q, expected a host of the layout", host)
}

// listNodes returns the nodes of one site. Their indexes continue those of the sites before it.
func (l cellLayout) listNodes(cellIndex, regionIndex int) (nodes []node) {
	firstIndex := 0
	for _, earlier := range slices.Concat(slices.Concat(l.Cells[:cellIndex]...), l.Cells[cellIndex][:regionIndex]) {
		firstIndex += len(earlier.Nodes)
	}
	hosts, countByHost := l.Cells[cellIndex][regionIndex].Nodes, map[string]int{}
	for index, host := range hosts {
		nodes = append(nodes, node{
			name: fmt.Sprintf("%s-%d", host, countByHost[host]), host: host, zone: fmt.Sprintf("zone-%d-%d", regionIndex, index*zoneCount/len(hosts)),
			index: firstIndex + index, portIndex: countByHost[host],
		})
		countByHost[host]++
	}
	return nodes
}

func (l cellLayout) listNodeNames() (names []string) {
	for cellIndex := range l.Cells {
		for regionIndex := range regionCount {
			for _, n := range l.listNodes(cellIndex, regionIndex) {
				names = append(names, n.name)
			}
		}
	}
	return names
}

func (l cellLayout) listStoreHosts(cellIndex int) (hosts []string) {
	for _, s := range l.Cells[cellIndex] {
		hosts = append(hosts, s.Store)
	}
	return hosts
}

// listEntryURLs returns nodes of every cell in the region of a host of clients, so most joins reach a cell that is not the room's.
func (l cellLayout) listEntryURLs(at position) (urls []string) {
	for cellIndex := range l.Cells {
		nodes := l.listNodes(cellIndex, at.regionIndex)
		for rank := range entryNodesPerCell {
			urls = append(urls, nodes[(at.index*len(l.Cells)+at.cellIndex+rank*len(nodes)/entryNodesPerCell)%len(nodes)].getURL())
		}
	}
	return urls
}
