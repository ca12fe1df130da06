# An excluded share that was not mounted counted as read

- **Found by** an independent model that read the scans.
- **Symptom:** copies of its files were trained on, without a warning.
- **Cause:** its mount point is an empty directory.
- **Fix:** an empty excluded directory that `/etc/fstab` lists, and that is no mount, stops the scan until each of its patterns has covered it while it was mounted.
- **Open:** nothing marks any other mount point, as in a container. Stopping at each empty excluded directory would refuse one that is prepared for later withdrawals.
- **Test:** `test_excluded_mount_point_stops_the_scan_until_its_share_has_been_read`.
