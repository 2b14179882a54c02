// Starts the device's worker before the page's other scripts load, since fetching and compiling its program takes the longest.
// engine.js takes it over.

try {
  const deviceWorker = new Worker("worker.js", { type: "module" });
  // Until then it can only say that it has failed, and a message that nobody hears is lost.
  deviceWorker.onmessage = ({ data }) => Object.assign(deviceWorker, { lastWords: data.cause });
  deviceWorker.onerror = () => Object.assign(deviceWorker, { lastWords: "the worker could not be loaded" });
  Object.assign(globalThis, { deviceWorker });
} catch {
  // boot.js tells the user what the browser lacks.
}
