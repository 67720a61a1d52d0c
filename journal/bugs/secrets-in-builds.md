# Generated secrets could enter a commit or an image's build

**Found by** the review of the deployment files.

**Symptom.** `rsfu keygen` in a checkout writes `rsfu-secrets/`, which `git add -A` and the Dockerfile's `COPY . .` both took.

**Cause.** `.gitignore` had no entry for it, and there was no `.dockerignore`.

**Fix.** Both files exclude `*-secrets`. `.dockerignore` also excludes key files by their extension. No Docker engine was available, so that file is untested.

**Test.** `TestGitIgnoresTheOutputOfKeygen`.
