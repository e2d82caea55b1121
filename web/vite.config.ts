import { availableParallelism } from "node:os";
import { defineConfig } from "vitest/config";

export default defineConfig({
  // A proxy may serve the editor under any path.
  base: "./",
  build: {
    // Names without hashes keep the committed build's history small, and give the service worker a fixed list.
    rolldownOptions: { output: { entryFileNames: "assets/editor.js", assetFileNames: "assets/editor[extname]" } },
    modulePreload: false,
    chunkSizeWarningLimit: 750,
  },
  test: {
    include: ["src/**/*.test.ts", "tests/**/*.test.ts"],
    // Each browser test file runs a cluster and a browser, but mostly waits for them, so even two cores carry three.
    maxWorkers: availableParallelism() < 8 ? 3 : availableParallelism() < 24 ? 6 : 8,
    testTimeout: 120_000,
    hookTimeout: 60_000,
    expect: { poll: { timeout: 30_000, interval: 50 } },
  },
});
