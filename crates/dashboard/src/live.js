// Swaps in the newest page. All that it shows is rendered, and escaped, by the server.

const PAUSE_MS = 1000;
const TIMEOUT_MS = 5000;
const FORBIDDEN = 403;

let shownAtMs = Date.now();

/** @returns {Promise<"live" | "paused" | "moved">} */
async function refresh() {
  const answer = await fetch(".", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (answer.status === FORBIDDEN) {
    document.title = "The dashboard has a new link";
    return "moved";
  }
  const page = new DOMParser().parseFromString(await answer.text(), "text/html");
  const [shown, next] = [document, page].map((it) => it.querySelector("main"));
  if (!shown || !next) {
    throw new Error(`not a dashboard: status ${answer.status}`);
  }
  document.title = page.title;
  if (getSelection()?.type === "Range") {
    const ageS = Math.round((Date.now() - shownAtMs) / 1000);
    document.querySelector("#age")?.replaceChildren(String(ageS));
    return "paused";
  }
  swap(shown, next);
  shownAtMs = Date.now();
  return "live";
}

/**
 * Each table keeps its sideways scroll and the keyboard's focus.
 * @param {HTMLElement} shown
 * @param {HTMLElement} next
 */
function swap(shown, next) {
  const tables = [...shown.querySelectorAll(".scroll")].map((it) => ({
    place: `[id="${it.closest("[id]")?.id}"] .scroll`,
    offset: it.scrollLeft,
    hasFocus: it === document.activeElement,
  }));
  shown.replaceWith(next);
  for (const { place, offset, hasFocus } of tables) {
    const table = next.querySelector(place);
    if (table instanceof HTMLElement) {
      table.scrollLeft = offset;
      if (hasFocus) {
        table.focus({ preventScroll: true });
      }
    }
  }
}

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
  document.body.className = await refresh().catch(() => {
    document.title = "The dashboard does not answer";
    return "lost";
  });
}
