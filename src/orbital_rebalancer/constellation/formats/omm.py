"""Reads CCSDS orbit mean-elements messages in the CSV and JSON layouts of CelesTrak."""

from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.formats.element_set import ElementSet
from orbital_rebalancer.constellation.formats.json_file import read_json
from orbital_rebalancer.scenario.tables import normalize_name, read_table

_FIELDS = msgspec.structs.fields(ElementSet)


def read_omm_json(path: Path) -> list[ElementSet]:
    """Return the element sets of a JSON array of objects. Numbers may be quoted."""
    records = read_json(path, list[dict[str, Any]])
    return [
        _convert_record(record, f"{path}, entry {number}")
        for number, record in enumerate(records, 1)
    ]


def read_omm_csv(path: Path) -> list[ElementSet]:
    """Return the element sets of a table with one row per satellite."""
    table = read_table(path, [field.encode_name for field in _FIELDS if field.required])
    present = set(map(normalize_name, table.column_names))
    columns = {
        field.encode_name: (
            table.get_numbers(field.encode_name).tolist()
            if field.required and field.name != "epoch"
            else table.get_text(field.encode_name)
        )
        for field in _FIELDS
        if normalize_name(field.name) in present
    }
    return [
        _convert_record(dict(zip(columns, cells, strict=True)), f"{path}, row {number}")
        for number, *cells in zip(table.row_numbers, *columns.values(), strict=True)
    ]


def _convert_record(record: dict[str, Any], location: str) -> ElementSet:
    fields = {key: value for key, value in record.items() if value not in ("", None)}
    epoch = fields.get("EPOCH", "")
    if not isinstance(epoch, str) or (epoch and ":" not in epoch):
        # Lax conversion would read a spreadsheet's serial date as a Unix time.
        raise InputError(f"{location}: EPOCH = {epoch!r}: expected YYYY-MM-DDThh:mm:ss.")
    try:
        return msgspec.convert(fields, ElementSet, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"{location}: {error}.") from error
