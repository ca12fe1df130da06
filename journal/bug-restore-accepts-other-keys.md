# `cluster restore` accepted a cluster with other keys

**Found by** an independent model that tested the operator's commands.

**How it showed.** A backup without a run was restored into a new cluster, to which no member could connect.

**Cause.** The key was checked only through each run's first manifest.

**Fix.** `backup.json` names the cluster key and the authority, which are compared before anything is uploaded. Earlier releases ignore both fields,
so the format keeps its version. Their own backups have only the earlier check.

**Test.** `TestABackupWithoutARunIsRefusedByAClusterWithOtherKeys`.
