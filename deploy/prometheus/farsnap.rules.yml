# Alerts for farsnap. They expect every daemon to be scraped by a job named
# "farsnap". A label `site` on the targets keeps several destinations apart.
groups:
  - name: farsnap
    rules:
      - alert: FarsnapDaemonDown
        # Workers come and go, so only the daemons that have served another role count.
        expr: >
          up{job="farsnap"} == 0
          and on (instance) last_over_time(farsnap_role{role!="worker"}[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. Start its daemon."

      - alert: FarsnapNoLeader
        # With every catalog node down, none is left to say so.
        expr: >
          max by (site) (farsnap_site_has_leader) == 0
          or (
            max by (site) (up{job="farsnap"} == 0 and on (instance) last_over_time(farsnap_role{role="catalog"}[1w]))
            unless max by (site) (farsnap_site_has_leader)
          )
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No new job can start. Start the catalog nodes that `farsnap status` names.

      - alert: FarsnapNodeUnreachable
        expr: max by (site, role) (farsnap_site_unreachable_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.role }} node is out of reach. `farsnap status` names it."

      - alert: FarsnapSourceUnreachable
        expr: max by (site) (farsnap_replica_source_up) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Reads of files that aren't hydrated wait. Check the link and the source.

      - alert: FarsnapLagging
        expr: max by (site) (farsnap_replica_lag_seconds) > 30 * 60
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "New jobs see a tree that is {{ $value | humanizeDuration }} behind. See `farsnap status`."

      - alert: FarsnapNoNewSnapshots
        # A source that follows the site's snapshots may need a longer limit.
        expr: >
          time() - (farsnap_source_newest_snapshot_timestamp_seconds > 0)
          > 3 * farsnap_source_interval_seconds + 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The newest snapshot is {{ $value | humanizeDuration }} old. See `farsnap status` at the source."

      - alert: FarsnapSourceFillingUp
        expr: farsnap_source_seconds_until_full >= 0 < 6 * 3600
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The source will be full in {{ $value | humanizeDuration }}. See `farsnap holds`."

      - alert: FarsnapSourceNearlyFull
        expr: farsnap_source_free_bytes / farsnap_source_total_bytes < 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The source has {{ $value | humanizePercentage }} free. See `farsnap holds`."

      - alert: FarsnapHoldsOverBudget
        expr: farsnap_source_holds_over_budget == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Evacuation isn't bringing the holds under their budget. See `farsnap status`.

      - alert: FarsnapReadsWaiting
        expr: max by (site) (farsnap_store_oldest_wait_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Jobs are blocked on the source. Check the link and `farsnap limit`.

      - alert: FarsnapReadsFailing
        expr: sum by (site) (increase(farsnap_fuse_failed_requests_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Jobs are getting I/O errors. The agents' logs say why.

      - alert: FarsnapSourceReadErrors
        expr: increase(farsnap_link_read_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The source's disks give read errors. Its log has the details.

      - alert: FarsnapStoreDamaged
        expr: increase(farsnap_store_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage on its disk. Run `farsnap verify`."

      - alert: FarsnapCertificateExpiring
        expr: min by (site) (farsnap_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate expires in {{ $value | humanizeDuration }}. Run `farsnap cert list`."

      - alert: FarsnapWorkerProblems
        expr: farsnap_worker_problems > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "`farsnap status` on {{ $labels.instance }} says what is wrong there, and how to mend it."

      - alert: FarsnapProblems
        expr: max by (site) (farsnap_site_problems) > 0 or max by (site) (farsnap_source_problems) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "`farsnap status` says what is wrong, and how to mend it."
