rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover pages nobody, but a journal that goes on waiting does
    interval: 15s
    input_series:
      - {series: 'quire_journal_waiting{instance="a", journal="4"}', values: 0 1 0 0 0 1 1 1 1}
      - {series: 'quire_journal_waiting{instance="b", journal="4"}', values: 0 1 0 0 0 1 1 1 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: QuireJournalsUnavailable, exp_alerts: []}
      - eval_time: 2m
        alertname: QuireJournalsUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "Journals that take no writes: 1. `quire status` says whom they wait for."
              runbook: docs/runbooks/journal-waits.md

  - name: a node that is a little late after an outage pages nobody, but one that stays down is named
    interval: 15s
    input_series:
      - {series: 'quire_cluster_awaited_node_journals{instance="a", awaited="4"}', values: 0 9 0 0 0}
      - {series: 'quire_cluster_awaited_node_journals{instance="a", awaited="7"}', values: 0 12 12 12 12}
      - {series: 'quire_cluster_awaited_node_journals{instance="b", awaited="7"}', values: 0 12 12 12 12}
    alert_rule_test:
      - eval_time: 1m
        alertname: QuireJournalsAwaitNode
        exp_alerts:
          - exp_labels: {severity: page, awaited: "7"}
            exp_annotations:
              summary: "Journals that wait for node 7: 12. Start it, or run `quire node lost 7`."
              runbook: docs/runbooks/journal-waits.md

  - name: a move that is held up by a failover pages nobody, but one that stays stuck does
    interval: 15s
    input_series:
      - {series: 'quire_partition_moves_stuck{instance="a"}', values: 0 1 0 0 0 2 2 2 2}
    alert_rule_test:
      - {eval_time: 1m, alertname: QuirePartitionsStuck, exp_alerts: []}
      - eval_time: 2m
        alertname: QuirePartitionsStuck
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "Partitions that are stuck between two journals: 2. `quire status` names them."
              runbook: docs/runbooks/partition-stuck.md

  - name: there is no controller even when none is left to say so
    interval: 15s
    input_series:
      - {series: 'quire_controller_leading{instance="a"}', values: 1 1 1 1 stale}
    alert_rule_test:
      - {eval_time: 45s, alertname: QuireNoController, exp_alerts: []}
      - eval_time: 2m
        alertname: QuireNoController
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No controller leads, so nothing can fail over.
              runbook: docs/runbooks/lost-quorum.md

  - name: only the node whose disk is nearly full is named
    interval: 1m
    input_series:
      - {series: 'quire_disk_free_bytes{instance="a"}', values: 5x5}
      - {series: 'quire_disk_used_bytes{instance="a"}', values: 95x5}
      - {series: 'quire_disk_free_bytes{instance="b"}', values: 50x5}
      - {series: 'quire_disk_used_bytes{instance="b"}', values: 50x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: QuireDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, instance: a}
            exp_annotations:
              summary: a has 5% of its disk left.
              runbook: docs/runbooks/full-disk.md

  - name: only the node whose flushes stay slow is named
    interval: 1m
    input_series:
      - {series: 'quire_flush_latency_seconds_bucket{instance="a", le="0.2"}', values: 0x20}
      - {series: 'quire_flush_latency_seconds_bucket{instance="a", le="0.3"}', values: 0+60x20}
      - {series: 'quire_flush_latency_seconds_bucket{instance="a", le="+Inf"}', values: 0+60x20}
      - {series: 'quire_flush_latency_seconds_bucket{instance="b", le="0.2"}', values: 0+60x20}
      - {series: 'quire_flush_latency_seconds_bucket{instance="b", le="0.3"}', values: 0+60x20}
      - {series: 'quire_flush_latency_seconds_bucket{instance="b", le="+Inf"}', values: 0+60x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: QuireSlowDisk, exp_alerts: []}
      - eval_time: 15m
        alertname: QuireSlowDisk
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations:
              summary: One flush in a hundred on a takes over 299ms.
              runbook: docs/runbooks/slow-disk.md

  - name: quick failovers are left alone, but one slow one is reported
    interval: 1m
    input_series:
      - {series: 'quire_failover_seconds_bucket{le="10"}', values: 0 0 9 9 9 9 9}
      - {series: 'quire_failover_seconds_bucket{le="15"}', values: 0 0 9 9 9 10 10}
      - {series: 'quire_failover_seconds_bucket{le="+Inf"}', values: 0 0 9 9 9 10 10}
    alert_rule_test:
      - {eval_time: 4m, alertname: QuireSlowFailover, exp_alerts: []}
      - eval_time: 6m
        alertname: QuireSlowFailover
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A journal was without a leader for up to 15s.
              runbook: docs/runbooks/slow-failover.md

  - name: a rolling restart is no flapping, but a new leader every half minute is
    interval: 1m
    input_series:
      - {series: 'quire_journal_epoch{instance="a", journal="1"}', values: 1 3 5 7 7x20}
      - {series: 'quire_journal_epoch{instance="a", journal="2"}', values: 1+2x24}
    alert_rule_test:
      - eval_time: 14m
        alertname: QuireLeadersFlapping
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: 1 journals keep changing leader.
              runbook: docs/runbooks/leaders-flapping.md

  - name: a certificate makes a ticket two weeks ahead, and pages two days ahead
    interval: 1m
    input_series:
      - {series: 'quire_certificate_expiry_seconds{instance="a", file="node.pem"}', values: 2000000 1000000 86400}
    alert_rule_test:
      - {eval_time: 0m, alertname: QuireCertificateExpiresSoon, exp_alerts: []}
      - {eval_time: 1m, alertname: QuireCertificateAboutToExpire, exp_alerts: []}
      - eval_time: 1m
        alertname: QuireCertificateExpiresSoon
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a, file: node.pem}
            exp_annotations:
              summary: node.pem on a has under two weeks left.
              runbook: docs/runbooks/certificate-expires.md
      - eval_time: 2m
        alertname: QuireCertificateAboutToExpire
        exp_alerts:
          - exp_labels: {severity: page, instance: a, file: node.pem}
            exp_annotations:
              summary: node.pem on a expires in 1d 0h 0m 0s.
              runbook: docs/runbooks/certificate-expires.md

  - name: the restart of a zone's only node pages nobody, but a zone that stays away does, and the copies that replace it make a ticket
    interval: 1m
    input_series:
      - {series: 'quire_zone_running_nodes{instance="a", zone="east"}', values: 2x80}
      - {series: 'quire_zone_running_nodes{instance="a", zone="west"}', values: 1 0 0 1 0x76}
      - {series: 'quire_zone_dependent_journals{instance="a"}', values: 0x10 7x70}
    alert_rule_test:
      - {eval_time: 7m, alertname: QuireZoneDown, exp_alerts: []}
      - {eval_time: 60m, alertname: QuireJournalsDependOnOneZone, exp_alerts: []}
      - eval_time: 10m
        alertname: QuireZoneDown
        exp_alerts:
          - exp_labels: {severity: page, zone: west}
            exp_annotations:
              summary: No node runs in zone west. The next failure elsewhere will stop some journals.
              runbook: docs/runbooks/lost-zone.md
      - eval_time: 75m
        alertname: QuireJournalsDependOnOneZone
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The loss of one zone would stop up to 7 journals.
              runbook: docs/runbooks/copies-share-a-zone.md
