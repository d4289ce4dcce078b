# Prometheus alert rules. They expect one job named quire, which scrapes /metrics on every node of one cluster.
# Each runbook annotation is the path of a page in the manual. Tested with: promtool test rules alerts-test.yml
groups:
  - name: quire
    rules:
      - alert: QuireJournalsUnavailable
        expr: count(count by (journal) (quire_journal_waiting == 1)) > 0 or max(quire_cluster_journals{health="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Journals that take no writes: {{ $value }}. `quire status` says whom they wait for."
          runbook: docs/runbooks/journal-waits.md

      - alert: QuireJournalsAwaitNode
        expr: max by (awaited) (quire_cluster_awaited_node_journals) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Journals that wait for node {{ $labels.awaited }}: {{ $value }}. Start it, or run `quire node lost {{ $labels.awaited }}`."
          runbook: docs/runbooks/journal-waits.md

      - alert: QuirePartitionsStuck
        expr: sum(quire_partition_moves_stuck) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Partitions that are stuck between two journals: {{ $value }}. `quire status` names them."
          runbook: docs/runbooks/partition-stuck.md

      - alert: QuireNoController
        expr: (sum(quire_controller_leading) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No controller leads, so nothing can fail over.
          runbook: docs/runbooks/lost-quorum.md

      - alert: QuireNodeDemoted
        expr: quire_node_condition{condition!="healthy"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is demoted: {{ $labels.condition }}."
          runbook: docs/runbooks/demoted-node.md

      - alert: QuireNodeOverloaded
        expr: quire_node_health{health="overloaded"} == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is late, and its load has nowhere to go."
          runbook: docs/runbooks/overloaded-node.md

      - alert: QuireDiskFull
        expr: quire_disk_full == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} takes no messages, since its disk is full."
          runbook: docs/runbooks/full-disk.md

      - alert: QuireDiskNearlyFull
        expr: quire_disk_free_bytes / (quire_disk_free_bytes + quire_disk_used_bytes) < 0.1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          runbook: docs/runbooks/full-disk.md

      - alert: QuireDiskFillingUp
        expr: predict_linear(quire_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "At this rate {{ $labels.instance }} fills its disk within six hours."
          runbook: docs/runbooks/full-disk.md

      - alert: QuireNodeDown
        expr: up{job="quire"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook: docs/runbooks/lost-node.md

      - alert: QuireJournalsDegraded
        expr: max(quire_cluster_journals{health="degraded"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} journals have only two copies in sync, and would stop at the next failure."
          runbook: docs/runbooks/lost-node.md

      - alert: QuireDamagedData
        expr: increase(quire_damaged_ranges_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found data that fails its checksum. Its disk may be failing."
          runbook: docs/runbooks/damaged-data.md

      - alert: QuireSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(quire_ack_latency_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One write in a hundred on {{ $labels.instance }} takes over {{ $value | humanizeDuration }}."
          runbook: docs/runbooks/slow-acknowledgements.md

      - alert: QuireSlowDisk
        expr: histogram_quantile(0.99, rate(quire_flush_latency_seconds_bucket[5m])) > 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One flush in a hundred on {{ $labels.instance }} takes over {{ $value | humanizeDuration }}."
          runbook: docs/runbooks/slow-disk.md

      - alert: QuireSlowFailover
        expr: histogram_quantile(1, sum by (le) (increase(quire_failover_seconds_bucket[15m]))) > 10
        labels: {severity: ticket}
        annotations:
          summary: "A journal was without a leader for up to {{ $value | humanizeDuration }}."
          runbook: docs/runbooks/slow-failover.md

      # A restart changes a journal's leader twice, and a rolling one does so for each of its three replicas.
      - alert: QuireLeadersFlapping
        expr: count(max by (journal) (delta(quire_journal_epoch[15m])) > 12) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} journals keep changing leader."
          runbook: docs/runbooks/leaders-flapping.md

      - alert: QuireBucketTrouble
        expr: quire_bucket_warnings > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has trouble with the bucket or its backups."
          runbook: docs/runbooks/bucket-fails.md

      - alert: QuireBucketOutageFillsDisk
        expr: quire_bucket_disk_left_seconds < 4 * 3600 and quire_bucket_behind == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} can't upload, and its disk has room for {{ $value | humanizeDuration }}."
          runbook: docs/runbooks/bucket-fails.md

      - alert: QuireCertificateExpiresSoon
        expr: quire_certificate_expiry_seconds < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} has under two weeks left."
          runbook: docs/runbooks/certificate-expires.md

      - alert: QuireCertificateAboutToExpire
        expr: quire_certificate_expiry_seconds < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks/certificate-expires.md

      - alert: QuireZoneDown
        expr: max by (zone) (quire_zone_running_nodes) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "No node runs in zone {{ $labels.zone }}. The next failure elsewhere will stop some journals."
          runbook: docs/runbooks/lost-zone.md

      # A cluster that has only one zone has chosen that.
      - alert: QuireJournalsDependOnOneZone
        expr: max(quire_zone_dependent_journals) > 0 and count(count by (zone) (quire_zone_running_nodes)) > 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The loss of one zone would stop up to {{ $value }} journals."
          runbook: docs/runbooks/copies-share-a-zone.md
