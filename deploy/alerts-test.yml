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
              runbook: A journal waits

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
              runbook: Lost quorum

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
              runbook: Full disk
