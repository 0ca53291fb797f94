-- Pollenfeed's events by time: see docs/windows.md.
CREATE SOURCE events (
  ts           TIMESTAMP NOT NULL,
  type         VARCHAR NOT NULL,
  seller_id    VARCHAR NOT NULL,
  amount_cents BIGINT
) WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'events', format = 'json');

CREATE MATERIALIZED VIEW seller_minutes WITH (retention = '1 day') AS
SELECT seller_id, window_start, window_end,
       COUNT(*) FILTER (WHERE type = 'click')                         AS clicks,
       COALESCE(SUM(amount_cents) FILTER (WHERE type = 'payment'), 0) AS revenue_cents
FROM TUMBLE(events, ts, INTERVAL '1' MINUTE)
GROUP BY seller_id, window_start, window_end;

-- The whole site over five minutes, for every minute.
CREATE MATERIALIZED VIEW site_traffic WITH (retention = '7 days') AS
SELECT window_start, window_end, COUNT(*) AS events
FROM HOP(events, ts, INTERVAL '1' MINUTE, INTERVAL '5' MINUTE)
GROUP BY window_start, window_end;

CREATE SINK seller_minute_results FROM seller_minutes
WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = 'seller-minutes');
