// A view is a function of the URL and of feeds. It names the feeds that it needs as it is drawn, and each is polled,
// by itself, for as long as the latest drawing has named it. So a view never waits.

const STALE_MS = 4000;
const FIRST_ANSWER_MS = 1200;  // then it is called unreachable, though a later answer still counts
const KEPT_SAMPLES = 300;

const feeds = new Map();
let named = new Set();
let changed = () => {};

class Feed {
  data = null;
  error = null;
  samples = [];  // of {at, value}
  #at = performance.now();

  get age() { return (performance.now() - this.#at) / 1000; }
  get fresh() { return this.data !== null && !this.error && this.age * 1000 < STALE_MS; }
  get overdue() { return Boolean(this.error) || this.age * 1000 >= (this.data ? STALE_MS : FIRST_ANSWER_MS); }

  async poll(site, path, { interval = 1000, ...options }) {
    setTimeout(changed, FIRST_ANSWER_MS);
    while (!this.stopped) {
      if (!document.hidden) await this.#fetch(site, path, options);
      await new Promise((resolve) => setTimeout(resolve, interval));
    }
  }

  #take(data) {
    this.data = data;
    this.error = null;
    this.#at = performance.now();
  }

  // A page of the API ends when its time is up, so it may have few rows under `list`, or none, and yet not be the last.
  async #read(site, path, { list, atLeast = 1 }) {
    let data = await site.get(path);
    while (list && data.next && data[list].length < atLeast && !this.stopped) {
      if (!this.error) this.#take(this.data ?? data);
      const target = new URL(path, location.origin);
      target.searchParams.set("after", data.next);
      const page = await site.get(target.pathname + target.search);
      data = { ...data, [list]: [...data[list], ...page[list]], next: page.next };
    }
    return data;
  }

  async #fetch(site, path, { sample, ...paging }) {
    try {
      this.#take(await this.#read(site, path, paging));
      if (sample) this.samples = [...this.samples.slice(-KEPT_SAMPLES), { at: this.#at / 1000, value: sample(this.data) }];
    } catch (error) {
      this.error = error;
    }
    changed();
  }
}

export function query(values) {
  const text = new URLSearchParams(Object.entries(values).filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

export function feed(site, path, options = {}) {
  const key = `${site.name} ${path}`;
  named.add(key);
  if (!feeds.has(key)) {
    feeds.set(key, new Feed());
    feeds.get(key).poll(site, path, options);
  }
  return feeds.get(key);
}

// Calls `draw` now, whenever a feed or the URL has changed, and each second, as ages change too.
export function keepDrawing(draw) {
  let timer = null;
  const redraw = () => {
    timer = null;
    named = new Set();
    draw();
    for (const [key, unused] of feeds) {
      if (named.has(key)) continue;
      unused.stopped = true;
      feeds.delete(key);
    }
  };
  changed = () => { timer ??= setTimeout(redraw, 40); };
  addEventListener("hashchange", redraw);
  setInterval(changed, 1000);
  redraw();
}
