// Starts the device's worker before the page's other scripts load, since fetching and compiling its program takes the longest.
// engine.js takes it over.

try {
  const deviceWorker = new Worker("worker.js", { type: "module" });
  deviceWorker.onerror = () => Object.assign(deviceWorker, { hasFailed: true });
  Object.assign(globalThis, { deviceWorker });
} catch {
  // boot.js tells the user what the browser lacks.
}
