# Example alerts. They assume that Prometheus scrapes every node under the job `braid`.
# docs/operations.md says what to do about each.
groups:
  - name: braid
    rules:
      - alert: BraidLagHigh
        # More than 30 s of input at the recent rate, which includes a job that reads nothing.
        expr: >
          sum by (job_name) (braid_task_lag_offsets)
          > 1000 + 30 * sum by (job_name) (rate(braid_task_records_read_total[5m]))
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Job {{ $labels.job_name }} is behind its input."

      - alert: BraidResultsStale
        expr: >
          max by (job_name) (
            timestamp(braid_task_complete_through_millis{kind="aggregate"})
            - (braid_task_complete_through_millis{kind="aggregate"} > 0) / 1000
          ) > 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Some rows of job {{ $labels.job_name }} are more than 30 s old."

      - alert: BraidJobDegraded
        expr: max by (job_name, cause) (braid_job_problem) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Job {{ $labels.job_name }} is degraded: {{ $labels.cause }}."

      - alert: BraidResultTopicBehind
        expr: max by (job_name, topic) (braid_sink_lag_millis) > 90 * 1000
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Result topic {{ $labels.topic }} of job {{ $labels.job_name }} is more than 90 s behind."

      - alert: BraidResultRecordsLost
        expr: sum by (job_name) (increase(braid_task_result_losses_total[15m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Kafka has lost committed result records of job {{ $labels.job_name }}."

      - alert: BraidRetentionMarginShrinking
        # A young topic has a small margin too, but there it grows.
        expr: >
          predict_linear((min by (job_name) (braid_task_retention_margin_offsets))[1h:1m], 2 * 3600) < 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "Kafka may delete records that job {{ $labels.job_name }} needs within 2 hours."

      - alert: BraidCheckpointsOld
        # Tasks without input write no checkpoints.
        expr: >
          max by (job_name) (braid_task_checkpoint_age_millis{kind="aggregate"}) > 10 * 60 * 1000
          and sum by (job_name) (rate(braid_task_records_read_total[5m])) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A task of job {{ $labels.job_name }} has had no checkpoint for 10 minutes."

      - alert: BraidBackupsOld
        expr: max by (job_name) (braid_task_backup_age_millis) > 30 * 60 * 1000
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A task of job {{ $labels.job_name }} has had no backup for 30 minutes."

      - alert: BraidRecordsRejected
        # This count and the next two move with their tasks, so their sum falls during a recovery
        # and can double for one scrape. Each rule compares it with a quantile that ignores both.
        expr: >
          sum by (job_name, view) (braid_view_rejected_records) > 0
          unless sum by (job_name, view) (braid_view_rejected_records)
          <= quantile_over_time(0.9, (sum by (job_name, view) (braid_view_rejected_records))[1h:1m] offset 10m)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "View {{ $labels.view }} of job {{ $labels.job_name }} has rejected records recently."

      - alert: BraidRecordsUnmatched
        expr: >
          sum by (job_name) (braid_task_unmatched_records) > 0
          unless sum by (job_name) (braid_task_unmatched_records)
          <= quantile_over_time(0.9, (sum by (job_name) (braid_task_unmatched_records))[1h:1m] offset 10m)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Job {{ $labels.job_name }} has recently read records with none of its declared fields."

      - alert: BraidEventsExpired
        expr: >
          sum by (job_name) (braid_task_expired_events) > 0
          unless sum by (job_name) (braid_task_expired_events)
          <= quantile_over_time(0.9, (sum by (job_name) (braid_task_expired_events))[1h:1m] offset 10m)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Job {{ $labels.job_name }} has recently left events out of expired windows."

      - alert: BraidTasksNotRunning
        expr: min by (job_name) (braid_job_tasks - braid_job_running_tasks) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Some tasks of job {{ $labels.job_name }} do not publish."

      - alert: BraidStorageUnreachable
        expr: max(braid_storage_reachable) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No coordinator reaches the object store, so no failed task can recover."

      - alert: BraidNodeDown
        expr: up{job="braid"} == 0 or braid_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Node {{ $labels.instance }} is down or not ready."
