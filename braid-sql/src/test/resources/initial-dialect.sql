CREATE SOURCE s (k VARCHAR, n BIGINT, b BOOLEAN, t TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't');
CREATE MATERIALIZED VIEW stored AS
SELECT SUM(n) / 100 AS quotient, MAX(CAST(n AS TIMESTAMP)) AS instant, MAX(CAST(k AS BIGINT)) AS whole,
       MAX(CAST(k AS DECIMAL(4, 1))) AS fraction, MAX(CONCAT(CAST(k AS CHAR), b)) AS label,
       MAX(LEFT(k, EXTRACT(MINUTE FROM t) / 15)) AS head
FROM s WHERE CAST(k AS BOOLEAN) GROUP BY ROUND(n, -1) / 800;
