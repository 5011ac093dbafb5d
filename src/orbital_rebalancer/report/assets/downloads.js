// Saves the embedded files. Each is gzip in base64, in the data-gzip attribute of its button.

function decompressText(text) {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return new Response(new Response(bytes).body.pipeThrough(new DecompressionStream("gzip")));
}

function saveBlob(blob, fileName) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(blob);
  link.download = fileName;
  link.click();
}

for (const button of document.querySelectorAll("button[data-gzip]")) {
  button.addEventListener("click", async () => {
    saveBlob(await decompressText(button.dataset.gzip).blob(), button.dataset.file);
  });
}

