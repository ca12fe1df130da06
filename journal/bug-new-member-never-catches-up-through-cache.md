# A keyframe expired during its download through a cache

- **Found by** an independent model that tested the limits.
- **Shown:** at 5 Mbit/s, a new member lost each keyframe of 69 MB near its end, and then downloaded version 0.
- **Cause:** five keyframes were retained, however long one took, and a cache requests each chunk separately. The agent took `gone` for a run without previews.
- **Fix:** up to 16 keyframes span twice a download at `slowest_link_mbit`, so the differences from it exist too; that costs disk in proportion. A requested blob is leased for four times that download. Requests after its expiry do not renew the lease, or any member could fill the disks. After an expired keyframe, the agent asks for a new plan.
- **Test:** `TestKeyframesOutlastTwoDownloadsOnTheSlowestLink`, `TestDownloadThroughACacheOutlastsTheRetentionButNoCacheExtendsThat`, `TestExpiredKeyframeDoesNotMeanThatTheRunHasNoPreviews`.
