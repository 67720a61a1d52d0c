# Version numbers, and installing outside the checkout

**Problem.** The documents named releases by commit hash, and a binary took its version from a git tag. A clone of one branch may have no tag, so every binary called itself `v0.0.0-TIME-HASH`.
The version also has a function: a draining node prefers a target with a higher one, so that a rolling upgrade moves most rooms once.

| Option | Result |
| --- | --- |
| Git tags, which the Go toolchain stamps | No code, but it depends on the clone |
| `-ldflags -X` in the release script | `go install` and the Dockerfile would not set it |
| A constant alone | All builds between two releases compare as equal, so a drain could not tell the upgraded nodes |
| A constant, with the commit's time as a prerelease identifier and its hash as build metadata | Chosen. Semantic versioning orders these by time, and above every `v0.0.0` of the earlier releases |

A build without the commit, as from an archive of the sources, reports only the constant.

## Ways to install

Each was tried in an empty directory. The calls had two Chromium pages, a crash of the room's node and a message during it.

| From | Result |
| --- | --- |
| The release archive | Ran `rsfu demo`, and `rsfu dev` for a call |
| `go install` from a git URL | Ran `rsfu demo` |
| The file of `npm pack` | Held a call |
| `npm install git+file://...` | Failed, because npm looked for `package.json` at the repository's root. With one there, it held a call |

The first root manifest packed `web/dist`, and installed without an error and without the SDK. The likely cause is `web/.gitignore`, which a `files` list in a parent directory does not override.
Its `prepare` script now compiles into `dist` at the root. That install takes about 30 s, because it installs the compiler first.
