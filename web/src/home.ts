/** The URL of the peer that served the page. Behind a proxy it may have a path. */
export function homeUrl(): string {
  return new URL(".", location.href).href.slice(0, -1);
}
