// Keeps a copy of the editor's own files, so that the page still loads when the peer that served it is gone.
// The network comes first, so an upgraded peer is never hidden by the copy. Documents never pass through here.

const CACHE = "editor";
const FILES = ["", "assets/editor.js", "assets/editor.css", "icon.svg"].map((name) => self.registration.scope + name);
const PATIENCE_MS = 3000;

self.addEventListener("install", (event) => {
  event.waitUntil(Promise.all(FILES.map((file) => fetchAndKeep(file, file))));
  self.skipWaiting();
});

self.addEventListener("activate", (event) => event.waitUntil(self.clients.claim()));

self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (event.request.method === "GET" && FILES.includes(origin + pathname))
    event.respondWith(load(event.request, origin + pathname));
});

function isFromPeer(response) {
  return response.ok && response.headers.has("retract-release");
}

/** A proxy's sign-in is a redirect, a form or a refusal. Its other errors say only that this peer is out of reach. */
function maySignIn(response) {
  return response.type === "opaqueredirect" || response.ok || [401, 403, 511].includes(response.status);
}

async function fetchAndKeep(request, file) {
  const response = await fetch(request);
  if (isFromPeer(response) && !response.redirected) await (await caches.open(CACHE)).put(file, response.clone());
  return response;
}

async function load(request, file) {
  const fresh = fetchAndKeep(request, file);
  const copy = await caches.match(file, { cacheName: CACHE });
  if (!copy) return fresh;
  const choose = (response) =>
    isFromPeer(response) || (request.mode === "navigate" && maySignIn(response)) ? response : copy;
  const late = new Promise((resolve) => setTimeout(resolve, PATIENCE_MS, copy));
  return Promise.race([fresh.then(choose, () => copy), late]);
}
