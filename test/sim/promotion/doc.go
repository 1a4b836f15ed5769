// Package promotion tests in simulation the fence, the verdict, the plain and the consistent promotion, and the rejoin.
package promotion
