# Ambiguous settings were accepted

**Found by** the independent tester of the operator's tools, as leads. The empty `members` and the empty overriding flag were found by reading the code beside them.

| Input | Effect |
| --- | --- |
| An empty `token-keys` | The cluster's key verified tokens, and the backend's were refused |
| An empty `members` | The member started a store of its own |
| An empty text flag, such as `--webhook-url ""`, for a key that the file sets | The setting was turned off, as by an [empty variable](empty-variable.md) |
| A name twice in `members` | The last address won, so the store had fewer members than were listed |
| `media-port: 0100` | Port 64 |

**Cause.** An empty value is the same as an absent one after parsing. The flag parser overwrites a map's entries, and reads integers as Go literals.

**Options.** Reading `0100` as decimal would silently change a running configuration. Refusing every empty value would break templates that leave `webhook-url` or `zone` empty on purpose.
An empty `tls-directory` or `signaling-certificate-file` needs no check: off loopback it is refused like an absent one.

**Fix.** The process does not start, and names the setting. One check covers flags, variables and the file.

**Cost.** A configuration that has such a value must be corrected before the upgrade, also if a flag overrides the empty value.

**Tests.** `TestAmbiguousValueIsRefusedFromEverySource`, `TestRepeatedFlagDoesNotRepeatAName`, `TestEmptyFlagDoesNotOverrideTheFile` and `TestEmptyValueDoesNotSelectADevelopmentDefault`.
