// Keeps a copy of the editor's own files, so that the page still loads when the peer that served it is gone.
// The network comes first, so an upgraded peer is never hidden by the copy. Documents never pass through here.

const CACHE = "editor";
const FILES = ["/", "/assets/editor.js", "/assets/editor.css", "/icon.svg"];
const PATIENCE_MS = 3000;

self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(CACHE).then((cache) => cache.addAll(FILES)));
  self.skipWaiting();
});

self.addEventListener("activate", (event) => event.waitUntil(self.clients.claim()));

self.addEventListener("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.origin === self.location.origin && FILES.includes(url.pathname)) event.respondWith(load(url.pathname));
});

async function load(path) {
  const cache = await caches.open(CACHE);
  const fresh = fetch(path, { cache: "no-cache" }).then(async (response) => {
    if (response.ok) await cache.put(path, response.clone());
    return response;
  });
  const copy = await cache.match(path);
  if (!copy) return fresh;
  const late = new Promise((resolve) => setTimeout(resolve, PATIENCE_MS, copy));
  return Promise.race([fresh.catch(() => copy), late]);
}
