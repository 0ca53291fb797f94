# An erasure without its key erased the NULL key's row

**Found by.** An independent test of `delete_when`.

**How it showed.** A record that erased a seller also met the condition of a view by country. It had no country, and erased for good the row of all events without one.

**Cause.** The manual said that such a record is rejected, but only `NOT NULL` columns were checked.

**Fix.** `ErasureKeyCheck` rejects an erasure that lacks a column of its key. Rejecting every NULL would make a seller's row with a NULL item impossible to erase, so an explicit `null` is accepted.
Avro and many JSON writers state every absent field as null, so a key of nothing but nulls is rejected too. That row cannot be erased, and names nobody.

The first version tested only the key's inputs. A second independent test showed that it rejected `COALESCE(user_id, device_id)` with one id, and accepted a missing array and `NULLIF(id, '')` of an empty id. It now tests each grouping column's value too.

**Test.** `ErasureTest.erasureMustNameItsKey`.
