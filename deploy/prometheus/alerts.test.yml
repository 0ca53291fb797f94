# promtool test rules alerts.test.yml
# In each case the job `sick` must fire, and the others must not.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: lag
    interval: 1m
    input_series:
      - { series: 'braid_task_lag_offsets{job_name="sick"}', values: 50000x10 }
      - { series: 'braid_task_records_read_total{job_name="sick"}', values: 7x10 }
      - { series: 'braid_task_lag_offsets{job_name="fast"}', values: 50000x10 }
      - { series: 'braid_task_records_read_total{job_name="fast"}', values: 0+6000000x10 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BraidLagHigh", job_name="sick"}', value: 1 }]

  - name: staleness
    interval: 1m
    input_series:
      - { series: 'braid_task_complete_through_millis{job_name="sick", kind="aggregate"}', values: 1000x10 }
      - { series: 'braid_task_complete_through_millis{job_name="fresh", kind="aggregate"}', values: 1+60000x10 }
      - { series: 'braid_task_complete_through_millis{job_name="unknown", kind="aggregate"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BraidResultsStale", job_name="sick"}', value: 1 }]

  - name: delivery
    interval: 1m
    input_series:
      - { series: 'braid_job_problem{job_name="sick", cause="sink_blocked"}', values: 1x10 }
      - { series: 'braid_job_problem{job_name="sick", cause="store_stalled"}', values: 0x10 }
      - { series: 'braid_job_problem{job_name="brief", cause="kafka_unreachable"}', values: 0x9 1 }
      - { series: 'braid_sink_lag_millis{job_name="sick", topic="blocked"}', values: 0+60000x10 }
      - { series: 'braid_sink_lag_millis{job_name="sick", topic="fresh"}', values: 300x10 }
    promql_expr_test:
      - expr: count by (alertname, job_name, cause, topic) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="BraidJobDegraded", job_name="sick", cause="sink_blocked"}', value: 1 }
          - { labels: '{alertname="BraidResultTopicBehind", job_name="sick", topic="blocked"}', value: 1 }

  - name: lost result records
    interval: 1m
    input_series:
      - { series: 'braid_task_result_losses_total{job_name="sick"}', values: 0x5 4x5 }
      - { series: 'braid_task_result_losses_total{job_name="earlier"}', values: 4x10 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="BraidResultRecordsLost", job_name="sick"}', value: 1 }]

  - name: retention margin
    interval: 1m
    input_series:
      - { series: 'braid_task_retention_margin_offsets{job_name="sick"}', values: 150000-1000x60 }
      - { series: 'braid_task_retention_margin_offsets{job_name="young"}', values: 0+1000x60 }
      - { series: 'braid_task_retention_margin_offsets{job_name="empty"}', values: 0x60 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples: [{ labels: '{alertname="BraidRetentionMarginShrinking", job_name="sick"}', value: 1 }]

  - name: checkpoint age
    interval: 1m
    input_series:
      - { series: 'braid_task_checkpoint_age_millis{job_name="sick", kind="aggregate"}', values: 0+60000x20 }
      - { series: 'braid_task_records_read_total{job_name="sick"}', values: 0+100x20 }
      - { series: 'braid_task_checkpoint_age_millis{job_name="idle", kind="aggregate"}', values: 0+60000x20 }
      - { series: 'braid_task_records_read_total{job_name="idle"}', values: 100x20 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="BraidCheckpointsOld", job_name="sick"}', value: 1 }]

  - name: backup age
    interval: 1m
    input_series:
      - { series: 'braid_task_backup_age_millis{job_name="sick", kind="partial"}', values: 0+60000x40 }
      - { series: 'braid_task_backup_age_millis{job_name="healthy", kind="partial"}', values: 900000x40 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="BraidBackupsOld", job_name="sick"}', value: 1 }]

  - name: rejected, unmatched and expired events
    interval: 1m
    input_series:
      - { series: 'braid_view_rejected_records{job_name="sick", instance="a", view="v"}', values: 7x75 8x44 }
      - { series: 'braid_view_rejected_records{job_name="clean", instance="a", view="v"}', values: 0x120 }
      - { series: 'braid_view_rejected_records{job_name="moved", instance="a", view="v"}', values: 7x70 0x49 }
      - { series: 'braid_view_rejected_records{job_name="moved", instance="b", view="v"}', values: 0x73 7x46 }
      - { series: 'braid_task_unmatched_records{job_name="sick", instance="a"}', values: 7x75 8x44 }
      - { series: 'braid_task_unmatched_records{job_name="clean", instance="a"}', values: 0x120 }
      - { series: 'braid_task_unmatched_records{job_name="moved", instance="a"}', values: 7x70 0x49 }
      - { series: 'braid_task_unmatched_records{job_name="moved", instance="b"}', values: 0x73 7x46 }
      - { series: 'braid_task_expired_events{job_name="sick", instance="a"}', values: 7x75 8x44 }
      - { series: 'braid_task_expired_events{job_name="clean", instance="a"}', values: 0x120 }
      - { series: 'braid_task_expired_events{job_name="moved", instance="a"}', values: 7x70 0x49 }
      - { series: 'braid_task_expired_events{job_name="moved", instance="b"}', values: 0x73 7x46 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 84m
        exp_samples:
          - { labels: '{alertname="BraidRecordsRejected", job_name="sick"}', value: 1 }
          - { labels: '{alertname="BraidRecordsUnmatched", job_name="sick"}', value: 1 }
          - { labels: '{alertname="BraidEventsExpired", job_name="sick"}', value: 1 }
      - expr: ALERTS{alertstate="firing"}
        eval_time: 110m
        exp_samples: []

  - name: records that were rejected before the first scrape
    interval: 1m
    input_series:
      - { series: 'braid_view_rejected_records{job_name="sick", view="v"}', values: 50000x10 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="BraidRecordsRejected", job_name="sick"}', value: 1 }]

  - name: tasks, storage and nodes
    interval: 1m
    input_series:
      - { series: 'braid_job_tasks{job_name="sick"}', values: 20x10 }
      - { series: 'braid_job_running_tasks{job_name="sick"}', values: 19x10 }
      - { series: 'braid_job_tasks{job_name="healthy"}', values: 20x10 }
      - { series: 'braid_job_running_tasks{job_name="healthy"}', values: 20x10 }
      - { series: braid_storage_reachable, values: 0x10 }
      - { series: 'up{job="braid"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, job_name) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="BraidTasksNotRunning", job_name="sick"}', value: 1 }
          - { labels: '{alertname="BraidStorageUnreachable"}', value: 1 }
          - { labels: '{alertname="BraidNodeDown"}', value: 1 }
