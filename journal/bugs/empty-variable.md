# An empty environment variable turned a setting off

**Found by** the independent tester of the store's leads.

**Symptom.** With `RSFU_TOKEN_KEYS=` and `RSFU_WEBHOOK_URL=`, a node ignored both keys of its YAML file. It accepted tokens of the cluster key, refused the backend's, and sent no webhook.

**Cause.** Any variable that exists overrides the file, and a template with a missing value produces an empty one.

**Options.** Treating the variable as unset would send webhooks for an operator who emptied it on purpose. The input is ambiguous.

**Fix.** The process does not start, and its error names the variable, the file and the key.

**Cost.** A deployment that relied on the override must remove the key from its file.

**Test.** `TestEmptyVariableDoesNotOverrideTheFile`.
