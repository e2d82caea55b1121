// Makes `src/replies.ts` from the API's spec. `npm test` checks that it is current, and `npm run generate` writes it.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { compile, type JSONSchema } from "json-schema-to-typescript";
import { expect, test } from "vitest";

interface Operation {
  responses: Record<string, { content?: Record<string, { schema: { $ref: string } }> }>;
}

interface Spec {
  paths: Record<string, Record<string, Operation>>;
  components: { schemas: Record<string, JSONSchema> };
}

/** `Run` is a class of this package, and `Error` one of the language. */
const RENAMED: Record<string, string> = { Run: "RunInfo", Error: "Failure" };

const HEAD = `// What peers answer. Offsets index JavaScript strings, and times are milliseconds since 1970.
// Generated from docs/openapi.json by \`npm run generate\`. The editor in web/ uses these types too.`;

/** The generator would make a numbered copy of a type for each reference that has a description of its own. */
function bareReference(_key: string, value: JSONSchema | null): JSONSchema | null {
  return value?.$ref ? { $ref: value.$ref } : value;
}

test("the reply types are those of the spec; if not, run `npm run generate`", async () => {
  const spec = readFileSync(join(import.meta.dirname, "../../../docs/openapi.json"), "utf8");
  const { paths, components } = JSON.parse(spec, bareReference) as Spec;
  for (const [name, schema] of Object.entries(components.schemas)) schema.title = RENAMED[name] ?? name;
  const replies = Object.values(paths)
    .flatMap((methods) => Object.values(methods))
    .flatMap(({ responses }) => Object.values(responses))
    .flatMap(({ content }) => content?.["application/json"]?.schema ?? []);
  const anyOf = [...new Set(replies.map(({ $ref }) => $ref))].sort().map(($ref) => ({ $ref }));
  const options = {
    additionalProperties: false,
    bannerComment: HEAD,
    style: { printWidth: 120, bracketSpacing: true },
  };
  const required = ({ $ref, allOf = [], required: own = [] }: JSONSchema): string[] =>
    $ref ? required(components.schemas[$ref.split("/").pop()!]!) : [...allOf.flatMap(required), ...(own as string[])];
  const shapes = new Set(anyOf.map((reply) => required(reply).slice(0, 2).join('", "')));
  const listed = [...shapes].filter((shape) => shape && shape !== "error").map((shape) => `  ["${shape}"],\n`);
  const about = "/** A reply that is no error has all the fields of one of these. */";
  const table = `\n${about}\nexport const SHAPES = [\n${listed.sort().join("")}];\n`;
  const types = await compile({ anyOf, components }, "Reply", options);
  await expect(types + table).toMatchFileSnapshot("../src/replies.ts");
});
