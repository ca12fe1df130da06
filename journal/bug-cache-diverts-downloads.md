# One cache could send most downloads to the coordinators

- **Found by** an independent model that read the core.
- **Shown:** a cache that announced a huge `link_mbit` was every member's first. If it answered `gone`, the member skipped the other caches, and never counted a failure.
- **Cause:** both statements of an untrusted node were believed.
- **Fix:** among several caches, none counts for more than the others together or three times the median. The coordinator's own `link_mbit` is the least limit, because a false low value would otherwise devalue the others.
  After `gone`, the member asks its other caches; if one has the blob, the first has failed. A coordinator's answer proves nothing, because caches do not serve restricted runs.
- **Cost:** an honest cache that is far faster than the others and the coordinators is underused, and an expired blob costs two more requests.
  The operator's value in the certificate would be exact, but each change would need a renewal.
- **Tests:** `TestFalseLinkSpeedMovesFewMembers`, `TestFalseGoneCountsAsAFailureOfThatCacheAlone`.
