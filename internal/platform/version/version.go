// Package version names the running binary. It needs no git tag, because a clone or an archive may have none.
package version

import (
	"runtime/debug"

	"golang.org/x/mod/module"
	"golang.org/x/mod/semver"
)

// number is the version of the source tree. It ends in -dev on every commit except that of a release.
const number = "v0.4.0-dev"

// Get returns the binary's semantic version, such as v0.4.0+1a2b3c4d5e6f or v0.4.0-dev.20270110175000+1a2b3c4d5e6f.
// A later commit has a higher version, so a draining node can prefer the nodes that are already upgraded.
func Get() string {
	info, found := debug.ReadBuildInfo()
	if !found {
		return number
	}
	return appendCommit(number, info.Main.Version)
}

// appendCommit adds the commit that the Go toolchain has named in moduleVersion, if it has named one.
func appendCommit(base, moduleVersion string) string {
	commitTime, timeErr := module.PseudoVersionTime(moduleVersion)
	hash, hashErr := module.PseudoVersionRev(moduleVersion)
	if timeErr != nil || hashErr != nil {
		return base
	}
	if semver.Prerelease(base) != "" {
		base += "." + commitTime.Format(module.PseudoVersionTimestampFormat)
	}
	if semver.Build(moduleVersion) == "+dirty" {
		hash += ".dirty"
	}
	return base + "+" + hash
}
