# Copies of the excluded records of an unreadable table were used

- **Found by** an independent model that tested a member.
- **Shown:** with `client=Acme`, while S3 answered 503 for one table.
- **Cause:** only the failure of a covered path stopped the scan.
- **Fix:** once a pattern has matched a field, a temporary failure of any table or container stops it. Doing so for every pattern would stop all members with a path pattern and one inaccessible email.
- **Cost:** availability: such a file needs `--skip`.
- **Test:** `test_unreadable_table_stops_each_scan_with_a_pattern_for_fields`.
