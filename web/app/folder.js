// The browser's folder that holds the volume, and what puts the volume's name on disk. See journal/a-durable-join.md.

const bucketName = "device";

/** @type {{keys(): Promise<string[]>, open(name: string, options: object): Promise<StorageManager>} | undefined} */
const buckets = /** @type {any} */ (navigator).storageBuckets;

/**
 * Returns the folder's one file. If two windows have each made one at the same moment, the one in use has grown.
 * @param {FileSystemDirectoryHandle} folder
 */
export async function findVolume(folder) {
  const files = /** @type {FileSystemFileHandle[]} */ ((await Array.fromAsync(folder.values())).filter(({ kind }) => kind === "file"));
  if (files.length < 2) return files.at(0);
  const sizes = await Promise.all(files.map(async (file) => (await file.getFile()).size));
  return files[sizes.indexOf(Math.max(...sizes))];
}

/**
 * Chromium never syncs its note of where a site's default folder is, but it does sync a bucket's.
 * A volume stays in the default folder if it was made before its browser had buckets.
 */
async function isInBucket() {
  return !!buckets && ((await buckets.keys()).includes(bucketName) || !(await findVolume(await navigator.storage.getDirectory())));
}

/**
 * Chromium may collect a bucket while a call on it is under way, and that call then never ends.
 * @type {Set<StorageManager>}
 */
const asked = new Set();

/** Each call also asks the browser to keep the bucket, which it does once it has agreed to keep the site's data. */
export async function openFolder() {
  const storage = buckets && (await isInBucket()) ? await buckets.open(bucketName, { persisted: true, durability: "strict" }) : navigator.storage;
  asked.add(storage);
  return storage.getDirectory().finally(() => asked.delete(storage));
}

/**
 * Resolves once the volume's name is on disk. Firefox syncs each name as it makes it.
 * Chromium keeps names in a LevelDB, which syncs only when its buffer of 4 MiB is full, and takes no more
 * than one further buffer until that is done. So this fills four, with a name that it removes each time.
 */
export async function syncNames() {
  if (!(await isInBucket())) return;
  const [name, bytesLoggedEach] = ["x".repeat(64 << 10), 3 * (64 << 10)];
  const folder = await openFolder();
  // In a folder of its own, no listing of the volume's has to step over what is left of these.
  const filler = await folder.getDirectoryHandle("filler", { create: true });
  for (let logged = 0; logged < 16 << 20; logged += bytesLoggedEach) {
    await filler.getDirectoryHandle(name, { create: true });
    await filler.removeEntry(name);
  }
  await folder.removeEntry(filler.name);
}
