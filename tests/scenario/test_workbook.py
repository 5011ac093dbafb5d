import io
import zipfile

import openpyxl
import pytest
from support.allocations import measure_peak_bytes
from support.orbit_jobs import wrap_function

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario import workbook as workbook_reader
from orbital_rebalancer.scenario.tables import read_table
from orbital_rebalancer.scenario.workbook import read_sheets

CALCULATED = {'fullCalcOnLoad="1"': ""}


@pytest.fixture
def read_workbook(tmp_path):
    """Read a workbook of one row, after replacements in its XML."""

    def read_edited_workbook(replacements, row=("sat0", 777)):
        workbook, template, path = openpyxl.Workbook(), io.BytesIO(), tmp_path / "a.xlsx"
        workbook.active.append(["satellite", "Forest", "Total"])
        workbook.active.append([*row, "=B2"])
        workbook.save(template)
        with zipfile.ZipFile(template) as source, zipfile.ZipFile(path, "w") as target:
            for name in source.namelist():
                text = source.read(name).decode()
                for old, new in replacements.items():
                    text = text.replace(old, new)
                target.writestr(name, text)
        table = read_table(path, ["satellite"])
        return *table.get_text("satellite"), *table.get_integers("Forest")

    return read_edited_workbook


def test_a_calculated_formula_gives_the_15_digits_that_excel_displays(read_workbook):
    formula = {"<v>777</v>": "<f>1.1*100</f><v>110.00000000000001</v>"}
    assert read_workbook(CALCULATED | formula) == ("sat0", 110)


def test_a_placeholder_value_is_refused_with_its_cell(read_workbook):
    with pytest.raises(InputError, match="cell B2 has no calculated value"):
        read_workbook({"<v>777</v>": "<f>2*100</f><v>0</v>"})


@pytest.mark.parametrize(("name", "message"), [('="sat"&0', "cell A2"), ("#REF!", "that failed")])
def test_a_name_without_a_value_is_refused(read_workbook, name, message):
    with pytest.raises(InputError, match=message):
        read_workbook(CALCULATED, (name, 1))


def test_strict_open_xml_is_read(read_workbook):
    namespaces = {
        f"schemas.openxmlformats.org/{part}/2006/{name}": f"purl.oclc.org/ooxml/{part}/{name}"
        for part, name in (("spreadsheetml", "main"), ("officeDocument", "relationships"))
    }
    assert read_workbook(namespaces) == ("sat0", 777)


def build_counts_workbook():
    workbook = openpyxl.Workbook()
    workbook.active.append(["satellite", "Forest"])
    workbook.active.append(["sat0", 7])
    return workbook


def test_distant_formatted_empty_cell_is_ignored(tmp_path):
    workbook = build_counts_workbook()
    workbook.active["XFD3000"].font = openpyxl.styles.Font(bold=True)
    workbook.save(path := tmp_path / "a.xlsx")
    assert read_table(path, ["satellite"]).get_integers("Forest").tolist() == [7]


@pytest.mark.parametrize(
    "rows",
    [
        [[None, "About"], [None, "Counted in 2027"]],
        [["Satellite", "Dove"], ["Source", "survey 3"]],
        [["Column", "Meaning"], ["satellite", "its id"], ["Forest", "tiles"]],
    ],
)
def test_sheet_of_notes_is_no_second_table(tmp_path, rows):
    workbook = build_counts_workbook()
    sheet = workbook.create_sheet("Notes", 0)
    for row in rows:
        sheet.append(row)
    workbook.save(path := tmp_path / "a.xlsx")
    assert read_table(path, ["satellite"]).get_integers("Forest").tolist() == [7]


@pytest.mark.parametrize("row", [[], ["sat0"], ["sat0", "1,5"], ["sat0", -1e-9], ["sat0", "=1+1"]])
def test_second_sheet_that_may_be_the_table_is_ambiguous(tmp_path, row):
    workbook = build_counts_workbook()
    sheet = workbook.create_sheet("Other")
    sheet.append([None, "Forest"])
    sheet.append(row)
    workbook.save(path := tmp_path / "a.xlsx")
    with pytest.raises(InputError, match="the sheets 'Sheet', 'Other'"):
        read_table(path, ["satellite"])


def test_formatted_column_of_a_workbook_needs_no_memory(tmp_path):
    """A row at its full width would take 128 KiB."""
    peaks_bytes = []
    for row_count in (1, 1, 64):  # The first call also imports modules.
        workbook = openpyxl.Workbook()
        workbook.active.append(["time_s", "kind", "target", "duration_s"])
        workbook.active.append([10, "crash", "sat3", 20])
        for row in range(3, 3 + row_count):
            workbook.active.cell(row, 16_384).number_format = "0.00"
        workbook.save(path := tmp_path / f"faults-{len(peaks_bytes)}.xlsx")
        peaks_bytes.append(measure_peak_bytes(read_sheets, path))
    assert peaks_bytes[2] < peaks_bytes[1] + 2**21


def test_work_follows_the_stored_cells_and_not_the_width_of_their_rows(tmp_path, monkeypatch):
    workbook, cells = openpyxl.Workbook(), []
    workbook.active.append(["time_s", "kind"])
    workbook.active.cell(2, 16_384).number_format = "0.00"
    workbook.save(path := tmp_path / "faults.xlsx")

    @wrap_function(monkeypatch, workbook_reader, "_format_cell")
    def record_cell(original, cell, *arguments, **options):
        cells.append(cell)
        return original(cell, *arguments, **options)

    assert (read_sheets(path), len(cells)) == ({"Sheet": "time_s,kind\n"}, 3)
