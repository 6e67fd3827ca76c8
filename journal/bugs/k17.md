# K17: hydrated files after a power cut on full stores

Tried by a tester of the core, and not shown. Three stores of 50 MB, each on an ext4 image, were kept full by jobs that read 350 MB of files.
The link was cut, either at once or 2 s after the last job. All three file systems were then shut down without a flush, and the stores started
on copies of the images. `estimate` gave the missing bytes before and after.

In 28 cuts, 14 with one copy and 14 with two, the figure never rose. It was the same in 27; in the other a store hadn't answered the first
`estimate`. No cut came in the middle of a job's reads, and the images keep writes that reached the device without a flush.
