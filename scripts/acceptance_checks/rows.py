"""The views of examples/pollenfeed.sql."""

from operator import itemgetter
from typing import Any, NamedTuple

JsonObject = dict[str, Any]
# The values of COLUMNS.
Row = list[int]

JOB = "pollenfeed"
COLUMNS = ("clicks", "carts", "payments", "revenue_cents", "version")
REVENUE_INDEX = COLUMNS.index("revenue_cents")
VERSION_INDEX = COLUMNS.index("version")
get_columns = itemgetter(*COLUMNS)


class View(NamedTuple):
    name: str
    key_column: str
    topic: str


SELLERS = View("sellers", "seller_id", "seller-counters")
VIEWS = (SELLERS, View("items", "item_id", "item-counters"))


def extract_row(row_json: JsonObject) -> Row:
    return list(get_columns(row_json))
