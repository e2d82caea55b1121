// Tables, as a grid in which each cell is under its heading.

/** As browsers limit a span. */
export const MOST_COLUMNS = 1000;

/** A merged cell is in the first of its places, and the others are empty. */
export function gridOf({ rows }: HTMLTableElement): (Element | undefined)[][] {
  /** For each column, the row before which a cell from above fills it. */
  const filled: number[] = [];
  return [...rows].map((row, number) => {
    if (row.parentElement !== rows[number - 1]?.parentElement) filled.length = 0;
    const cells: (Element | undefined)[] = [];
    for (const cell of row.cells) {
      while ((filled[cells.length] ?? 0) > number) cells.push(undefined);
      for (let part = 0; !part || (part < cell.colSpan && cells.length < MOST_COLUMNS); part++) {
        filled[cells.length] = number + (cell.rowSpan || Infinity);
        cells.push(part ? undefined : cell);
      }
    }
    return cells;
  });
}

export function widthOf(rows: unknown[][]): number {
  return rows.reduce((most, { length }) => Math.max(most, length), 0);
}

/** The cells are Markdown already. */
export function tableLines(rows: string[][]): string[] {
  const width = widthOf(rows);
  const line = (cell: (column: number) => string) =>
    `| ${Array.from({ length: width }, (_, column) => cell(column)).join(" | ")} |`;
  const lines = rows.map((row) => line((column) => (row[column] ?? "").replaceAll("|", "\\|")));
  return lines.toSpliced(
    1,
    0,
    line(() => "---"),
  );
}
