-- Needs pricing-1.jar, which docs/functions.md builds from this directory.
CREATE SOURCE orders (
  item_id  VARCHAR NOT NULL,
  price    DECIMAL(12, 2),
  customer ROW(address ROW(country VARCHAR))
) WITH (bootstrap_servers = '${kafka}', topic = 'orders');

CREATE FUNCTION net_price     AS 'example.NetPrice'     USING JAR 'pricing-1.jar';
CREATE FUNCTION second_lowest AS 'example.SecondLowest' USING JAR 'pricing-1.jar';

CREATE MATERIALIZED VIEW net_prices AS
SELECT item_id,
       SUM(net_price(price, customer.address.country)) AS net_total,
       second_lowest(price)                            AS second_lowest_price
FROM orders GROUP BY item_id;

CREATE SINK net_price_results FROM net_prices
WITH (bootstrap_servers = '${kafka}', topic = 'net-prices');
