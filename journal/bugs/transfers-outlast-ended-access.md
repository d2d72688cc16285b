# A deleted user goes on uploading and downloading

**Fixed.** Found by a model, testing the clients. Its test is in `tests/api/test_client_gaps.py`.

## What happened

A change that ends access should hold at every connected site within 5 s. No exception is listed for transfers, and a
serial console does close.

A member began a chunked upload and a download, and was then deleted. Its token got 401. 15 s later it sent more bytes,
got 204, and the image became active with them. It also read the rest of a private 40 MB image. Both may take any time,
so nothing bounds this.

## Cause

`_take_data` in `src/skerry/api/image/data.py` and `ImageData.download` never check the token again, and `end_upload`
carries none.

## Fix

Each piece, and the end of an upload, first asks the local copy whether the token was ended. That costs a few local reads a piece.
A token that only runs out of time ends no transfer, or a long one over a thin link could never finish.
A piece that is already being sent still goes. `tests/images/test_ended_transfers.py` has further cases.
The first fix [let a client finish with the file's tail](ended-upload-resumed-with-its-tail.md), and [overlooked withdrawn keys](transfers-outlasted-a-withdrawn-key.md).
