// Swaps in the newest page. All that it shows is rendered, and escaped, by the server.

const PAUSE_MS = 1000;
const TIMEOUT_MS = 5000;

/** @returns {Promise<"live" | "paused">} */
async function refresh() {
  const answer = await fetch(".", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const page = new DOMParser().parseFromString(await answer.text(), "text/html");
  const [shown, next] = [document, page].map((it) => it.querySelector("main"));
  if (!shown || !next) {
    throw new Error(`not a dashboard: status ${answer.status}`);
  }
  document.title = page.title;
  if (getSelection()?.type === "Range") {
    return "paused";
  }
  const offsets = [...shown.querySelectorAll(".scroll")].map((it) => it.scrollLeft);
  shown.replaceWith(next);
  next.querySelectorAll(".scroll").forEach((it, at) => {
    it.scrollLeft = offsets[at] ?? 0;
  });
  return "live";
}

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
  document.body.className = await refresh().catch(() => {
    document.title = "The dashboard does not answer";
    return "lost";
  });
}
