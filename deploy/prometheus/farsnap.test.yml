# Run with: promtool test rules farsnap.test.yml
rule_files: [farsnap.rules.yml]
evaluation_interval: 1m
tests:
  - name: a node is missed, and a worker is not
    interval: 1m
    input_series:
      - {series: 'up{job="farsnap", instance="a"}', values: '1x9 0x60'}
      - {series: 'farsnap_role{instance="a", role="catalog"}', values: '1x9 stale'}
      - {series: 'farsnap_role{instance="a", role="store"}', values: '1x9 stale'}
      - {series: 'up{job="farsnap", instance="w"}', values: '1x9 0x60'}
      - {series: 'farsnap_role{instance="w", role="worker"}', values: '1x9 stale'}
    alert_rule_test:
      - {eval_time: 11m, alertname: FarsnapDaemonDown}
      - eval_time: 50m
        alertname: FarsnapDaemonDown
        exp_alerts:
          - exp_labels: {severity: warning, job: farsnap, instance: a}
            exp_annotations: {summary: "a doesn't answer. Start its daemon."}

  - name: one node that is cut off is no outage, and all of them are
    interval: 1m
    input_series:
      - {series: 'farsnap_site_has_leader{instance="a"}', values: '0x30'}
      - {series: 'farsnap_site_has_leader{instance="b"}', values: '1x9 0x20'}
      - {series: 'farsnap_replica_source_up{instance="a"}', values: '0x30'}
      - {series: 'farsnap_replica_source_up{instance="b"}', values: '1x9 0x20'}
    alert_rule_test:
      - {eval_time: 9m, alertname: FarsnapNoLeader}
      - eval_time: 12m
        alertname: FarsnapNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No new job can start. Start the catalog nodes that `farsnap status` names."}
      - {eval_time: 9m, alertname: FarsnapSourceUnreachable}
      - eval_time: 13m
        alertname: FarsnapSourceUnreachable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Reads of files that aren't hydrated wait. Check the link and the source."}

  - name: every catalog node is down at one site, and one of two at another
    interval: 1m
    input_series:
      - {series: 'up{job="farsnap", site="x", instance="a"}', values: '1x9 0x20'}
      - {series: 'farsnap_role{site="x", instance="a", role="catalog"}', values: '1x9 stale'}
      - {series: 'farsnap_site_has_leader{site="x", instance="a"}', values: '1x9 stale'}
      - {series: 'up{job="farsnap", site="y", instance="b"}', values: '1x9 0x20'}
      - {series: 'farsnap_role{site="y", instance="b", role="catalog"}', values: '1x9 stale'}
      - {series: 'farsnap_site_has_leader{site="y", instance="c"}', values: '1x30'}
    alert_rule_test:
      - {eval_time: 9m, alertname: FarsnapNoLeader}
      - eval_time: 12m
        alertname: FarsnapNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, site: x}
            exp_annotations: {summary: "No new job can start. Start the catalog nodes that `farsnap status` names."}

  - name: a restart is no news, and a long absence is
    interval: 1m
    input_series:
      - {series: 'farsnap_site_unreachable_nodes{role="store"}', values: '0 1 1 1 0x5 1x20'}
    alert_rule_test:
      - {eval_time: 3m, alertname: FarsnapNodeUnreachable}
      - eval_time: 16m
        alertname: FarsnapNodeUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, role: store}
            exp_annotations: {summary: "A store node is out of reach. `farsnap status` names it."}

  - name: lag
    interval: 1m
    input_series:
      - {series: 'farsnap_replica_lag_seconds', values: '600x29 3600x30'}
    alert_rule_test:
      - {eval_time: 29m, alertname: FarsnapLagging}
      - eval_time: 50m
        alertname: FarsnapLagging
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "New jobs see a tree that is 1h 0m 0s behind. See `farsnap status`."}

  - name: snapshots stop, and a first scan is still running elsewhere
    interval: 1m
    input_series:
      - {series: 'farsnap_source_newest_snapshot_timestamp_seconds{instance="s"}', values: '60x200'}
      - {series: 'farsnap_source_interval_seconds{instance="s"}', values: '300x200'}
      - {series: 'farsnap_source_newest_snapshot_timestamp_seconds{instance="new"}', values: '0x200'}
      - {series: 'farsnap_source_interval_seconds{instance="new"}', values: '300x200'}
    alert_rule_test:
      - {eval_time: 80m, alertname: FarsnapNoNewSnapshots}
      - eval_time: 121m
        alertname: FarsnapNoNewSnapshots
        exp_alerts:
          - exp_labels: {severity: warning, instance: s}
            exp_annotations: {summary: "The newest snapshot is 2h 0m 0s old. See `farsnap status` at the source."}

  - name: space runs out
    interval: 1m
    input_series:
      - {series: 'farsnap_source_seconds_until_full', values: '-1x29 7200x30'}
      - {series: 'farsnap_source_free_bytes', values: '50x29 2x30'}
      - {series: 'farsnap_source_total_bytes', values: '100x60'}
    alert_rule_test:
      - {eval_time: 29m, alertname: FarsnapSourceFillingUp}
      - eval_time: 45m
        alertname: FarsnapSourceFillingUp
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The source will be full in 2h 0m 0s. See `farsnap holds`."}
      - {eval_time: 29m, alertname: FarsnapSourceNearlyFull}
      - eval_time: 45m
        alertname: FarsnapSourceNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The source has 2% free. See `farsnap holds`."}

  - name: holds stay over their budget
    interval: 1m
    input_series:
      - {series: 'farsnap_source_holds_over_budget', values: '0x89 1x110'}
    alert_rule_test:
      - {eval_time: 89m, alertname: FarsnapHoldsOverBudget}
      - eval_time: 160m
        alertname: FarsnapHoldsOverBudget
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Evacuation isn't bringing the holds under their budget. See `farsnap status`."}

  - name: reads wait
    interval: 1m
    input_series:
      - {series: 'farsnap_store_oldest_wait_seconds', values: '1x9 0+60x20'}
    alert_rule_test:
      - {eval_time: 9m, alertname: FarsnapReadsWaiting}
      - eval_time: 16m
        alertname: FarsnapReadsWaiting
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Jobs are blocked on the source. Check the link and `farsnap limit`."}

  - name: errors are counted
    interval: 1m
    input_series:
      - {series: 'farsnap_fuse_failed_requests_total', values: '0x9 3x20'}
      - {series: 'farsnap_link_read_errors_total', values: '0x9 1x20'}
      - {series: 'farsnap_store_damaged_total{instance="a"}', values: '0x9 1x20'}
    alert_rule_test:
      - {eval_time: 25m, alertname: FarsnapReadsFailing}
      - eval_time: 12m
        alertname: FarsnapReadsFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Jobs are getting I/O errors. The agents' logs say why."}
      - {eval_time: 9m, alertname: FarsnapSourceReadErrors}
      - eval_time: 12m
        alertname: FarsnapSourceReadErrors
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The source's disks give read errors. Its log has the details."}
      - {eval_time: 9m, alertname: FarsnapStoreDamaged}
      - eval_time: 12m
        alertname: FarsnapStoreDamaged
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has found damage on its disk. Run `farsnap verify`."}

  - name: a worker's own problem names it
    interval: 1m
    input_series:
      - {series: 'farsnap_worker_problems{instance="w1"}', values: '0x9 1x60'}
    alert_rule_test:
      - {eval_time: 30m, alertname: FarsnapWorkerProblems}
      - eval_time: 45m
        alertname: FarsnapWorkerProblems
        exp_alerts:
          - exp_labels: {severity: warning, instance: w1}
            exp_annotations: {summary: "`farsnap status` on w1 says what is wrong there, and how to mend it."}

  - name: a problem that both sites see is one alert
    interval: 1m
    input_series:
      - {series: 'farsnap_site_problems', values: '0x9 2x60'}
      - {series: 'farsnap_source_problems', values: '0x9 1x60'}
    alert_rule_test:
      - {eval_time: 30m, alertname: FarsnapProblems}
      - eval_time: 45m
        alertname: FarsnapProblems
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "`farsnap status` says what is wrong, and how to mend it."}

  - name: the first certificate to expire counts
    interval: 1m
    input_series:
      - {series: 'farsnap_certificate_expiry_timestamp_seconds{instance="a"}', values: '5184600x70'}
      - {series: 'farsnap_certificate_expiry_timestamp_seconds{instance="b"}', values: '60000000x70'}
    alert_rule_test:
      - {eval_time: 9m, alertname: FarsnapCertificateExpiring}
      - eval_time: 70m
        alertname: FarsnapCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A certificate expires in 59d 23h 0m 0s. Run `farsnap cert list`."}
