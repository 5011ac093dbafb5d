// Shows each embedded table, with sorting and a filter. Rows are appended as the reader scrolls.

const ROWS_PER_PAGE = 1000;
const collator = new Intl.Collator("en", { numeric: true });
const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

function formatCell(value) {
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value !== "number") return value ?? "";
  return Math.abs(value) >= 1000 ? integerFormat.format(value) : String(+value.toPrecision(4));
}

function compareCells(first, second, direction) {
  if (first === null || second === null) return (first === null) - (second === null);
  const areNumbers = typeof first === "number" && typeof second === "number";
  return direction * (areNumbers ? first - second : collator.compare(first, second));
}

async function showTable(details) {
  const [columnNames, ...rows] = await decompressText(details.dataset.rows).json();
  const [frame, filter, table] =
    [".table-frame", "input", "table"].map((selector) => details.querySelector(selector));
  const header = table.createTHead().insertRow(), body = table.createTBody();
  const isText = columnNames.map((_, index) => rows.some((row) => typeof row[index] === "string"));
  let selectedRows;

  function appendPage() {
    for (const values of selectedRows.slice(body.rows.length, body.rows.length + ROWS_PER_PAGE)) {
      const row = body.appendChild(document.createElement("tr"));
      values.forEach((value, index) => Object.assign(row.insertCell(), {
        textContent: formatCell(value), className: isText[index] ? "text" : "",
      }));
    }
  }

  function selectRows() {
    const text = filter.value.trim().toLowerCase();
    const isMatch = (value) => typeof value === "string" && value.toLowerCase().includes(text);
    selectedRows = text ? rows.filter((row) => row.some(isMatch)) : rows;
    body.replaceChildren();
    appendPage();
  }

  columnNames.forEach((name, index) => {
    const cell = header.appendChild(document.createElement("th"));
    cell.className = isText[index] ? "text" : "";
    cell.appendChild(document.createElement("button")).textContent = name;
    cell.addEventListener("click", () => {
      const direction = cell.ariaSort === "ascending" ? -1 : 1;
      for (const other of header.cells) other.ariaSort = null;
      cell.ariaSort = direction > 0 ? "ascending" : "descending";
      rows.sort((first, second) => compareCells(first[index], second[index], direction));
      frame.scrollTop = 0;
      selectRows();
    });
  });
  filter.hidden = rows.length < 20 || !isText.includes(true);
  filter.addEventListener("input", selectRows);
  frame.addEventListener("scroll", () => {
    if (frame.scrollTop + 3 * frame.clientHeight > frame.scrollHeight) appendPage();
  });
  selectRows();
}

await Promise.all([...document.querySelectorAll("details[data-rows]")].map(showTable));

