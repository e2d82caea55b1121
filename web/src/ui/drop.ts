import { useEffect } from "preact/hooks";

/** Takes the files that are dropped anywhere on the page, before the editor would insert them as text. */
export function useDroppedFiles(take: (files: File[]) => void): void {
  useEffect(() => {
    const listening = new AbortController();
    const hear = (event: DragEvent) => {
      if (!event.dataTransfer?.types.includes("Files")) return;
      event.preventDefault();
      event.stopPropagation();
      if (event.type === "drop") take([...event.dataTransfer.files]);
    };
    for (const name of ["dragover", "drop"] as const)
      addEventListener(name, hear, { capture: true, signal: listening.signal });
    return () => listening.abort();
  });
}
