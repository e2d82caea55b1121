// Running footers and headers in the middle of a clause. The twin of retract-prose's outline/footers.rs.

import { Line } from "./line";
import { hasWord, isBracketed } from "./marker";

const LONGEST_FOOTER = 80;

export function withoutFooters(lines: Line[]): Line[] {
  const kept: Line[] = [];
  for (const below of lines) {
    if (kept.length < 2 || !isFooter(kept.at(-2)!, kept.at(-1)!, below)) {
      kept.push(below);
      continue;
    }
    const { at, indent, text, marker, heading, fenced, continued } = below;
    kept[kept.length - 1] = new Line(at, indent, text, Boolean(marker), heading, fenced, continued);
  }
  return kept;
}

function isFooter(above: Line, line: Line, below: Line): boolean {
  if (!line.apart || !below.apart || line.marker || line.heading || line.fenced) return false;
  if (below.heading || below.fenced || line.text.length > LONGEST_FOOTER || line.isStopped) return false;
  if (above.marker && hasWord(above.marker)) return false;
  return below.marker
    ? above.text.endsWith(":") && isBracketed(below.marker) && /^[ai1]$/i.test(below.marker.label)
    : above.runsOn && /^\p{Lower}/u.test(below.text);
}
