# The default region replaced the host of an AWS endpoint

**Found by** a model's reading of the code. It was not reproduced on a cluster.

**Symptom.** Without `AWS_REGION`, the requests for an endpoint such as `s3.eu-west-1.amazonaws.com` would go to `us-east-1`.

**Cause.** minio-go derives the host of an AWS endpoint from the region (`makeTargetURL`), and reads the region from the endpoint only if none is given.

**Fix.** The default is the endpoint's region, and only then `us-east-1`.

**Test.** `TestRequestsGoToHostOfEndpoint`. No request was sent to AWS.

**Cost.** None.
