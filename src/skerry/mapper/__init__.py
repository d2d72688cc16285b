"""Typed records over the store. Every query uses a key or an index, and says so."""

from msgspec.structs import replace

from skerry.mapper.homes import Homes, Procedure, RecordChange
from skerry.mapper.query import Page, Query, UnindexedQuery
from skerry.mapper.schema import Record, carried_over, decode_record, encode_record, model
from skerry.mapper.transaction import Reader, Transaction
from skerry.store.founding import REVISIONS_PER_SECOND, leap
from skerry.store.interface import UNCONFIRMED, Lagging, Parked, Postponed, View

__all__ = [
    "REVISIONS_PER_SECOND",
    "UNCONFIRMED",
    "Homes",
    "Lagging",
    "Page",
    "Parked",
    "Postponed",
    "Procedure",
    "Query",
    "Reader",
    "Record",
    "RecordChange",
    "Transaction",
    "UnindexedQuery",
    "View",
    "carried_over",
    "decode_record",
    "encode_record",
    "leap",
    "model",
    "replace",
]
