// The browser's offer to install the app. Only some make one, and it may come before the rest of the app has loaded.

/** @type {Promise<{prompt(): Promise<unknown>}>} */
export const offer = new Promise((resolve) => addEventListener("beforeinstallprompt", (event) => {
  event.preventDefault();
  resolve(/** @type {any} */ (event));
}));
