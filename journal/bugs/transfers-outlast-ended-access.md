# A deleted user goes on uploading and downloading

**Open.** Found by a model, testing the clients. Its test in `tests/api/test_client_gaps.py` is expected to fail.

## What happened

A change that ends access should hold at every connected site within 5 s. No exception is listed for transfers, and a
serial console does close.

A member began a chunked upload and a download, and was then deleted. Its token got 401. 15 s later it sent more bytes,
got 204, and the image became active with them. It also read the rest of a private 40 MB image. Both may take any time,
so nothing bounds this.

## Cause

`_take_data` in `src/skerry/api/image/data.py` and `ImageData.download` never check the token again, and `end_upload`
carries none.

## What could mend it

Check the token for each piece, and before the file is sealed.
