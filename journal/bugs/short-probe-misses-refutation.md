# The short probe missed a refutation of the operator's evidence

- **Found by** a model-labelled test of the real programs, before any release had the short probe.
- **Symptom.** The primary site was silent at a fence with too low a state ID, and answered 0.25 to 2 s into `dr promote`. The verdict was `no-data-loss`, although an async write was absent.
- **Cause.** The probe after a recent fence waited only 250 ms, on the assumption that no proof uses the primary site. But its states are compared with the evidence. `--probe-timeout` was shortened too.
- **Fix.** The whole probe runs if the fence has a stop time or a state ID, or if the timeout is not the default.
- **Test.** `TestPromotionDoesNotWaitAgainForFencedSite`.
- **Cost.** A promotion with such evidence waits 2 s longer for a silent site.
